# A trigger that checks foreign keys was judged by the token's rights

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A trigger selected from `pragma_foreign_key_check`. A token with only `insert` got `SQLITE_AUTH` for a plain `INSERT`, and lost its transaction.

**Cause.** Every PRAGMA counted as the sender's, even the one that a table-valued function prepares as it runs. The queries that refresh virtual tables before an integrity check counted as the sender's too. That also refused `PRAGMA table_list` in a tenant with a view of such a check.

**Fix.** Neither counts any more. The function is judged where it is named, so one in the sender's own text or in a view still needs `*:read`, and is refused before the statement runs.

**Test.** `TestAStatementNeedsJustItsRights`.
