# On a stream with a temporary table, `PRAGMA defer_foreign_keys` before BEGIN does nothing

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "PRAGMAs act as tabled" "until the end of the transaction, or outside one, of the request"

**How it showed.** One request sends `PRAGMA defer_foreign_keys = ON`, `BEGIN`, a child row, its parent, and `COMMIT`. If the stream has ever made a temporary table, the child gets `FOREIGN KEY constraint failed`. 3 runs of 3. Without the table it commits, as it does in SQLite either way.

**Cause.** After every statement but a query, internal/worker/engine/sqlite/execute.go runs a SELECT of its own on the temporary schema. Outside a transaction that SELECT commits, and SQLite turns the setting off at each commit.

**Of the same kind.** Any query between the PRAGMA and `BEGIN` ends the setting too. SQLite does the same, but the manual says that it lasts for the request.

**Fix.** The PRAGMA is now a switch of the stream. Outside a transaction it is set again before each statement, so it lasts for the request, as the manual says, whatever commits meanwhile.

**Test.** `TestDeferringKeysLastsForARequestOrItsTransaction`.
