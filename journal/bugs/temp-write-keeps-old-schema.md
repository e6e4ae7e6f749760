# After a transaction that wrote only to a temporary table, a stream answered from the old schema

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), who was trying to break [the fix for temporary full-text tables](temp-full-text-table-forgets-rows.md). No release had it.

**Cause** Inside such a transaction the connection can't be reset, and was noted as having the new schema all the same. SQLite checks the cookie only when a statement runs on the main database.

**Fix** It is noted as having no known schema, so it is reset once the transaction has ended.

**Test** `TestATransactionOnTemporaryTablesLeavesNoOldSchemaBehind`.
