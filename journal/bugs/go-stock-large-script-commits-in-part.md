# With libsql-client-go, a script of over 20 MiB commits without its failed statements

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. 0.4.0 has it. One of 5,000 inserts between a `BEGIN` and a `COMMIT` broke a `CHECK`. `db.Exec` reported success, and 4,999 rows were stored.

**Cause** The client sends such a script in batches with no conditions, in a transaction of its own, and commits without a look at the steps' errors.

**The fix** In a transaction, a batch in that client's framing fails as a whole with its first step's error, which the client does report, and the transaction is lost.
A client that writes the very same bytes is refused likewise. A later version that writes others would not be known.

**Test** `TestAFailedStatementEndsAScriptThatTheStockGoClientSendsInParts`.
