# After a `COMMIT` statement, a Go transaction's later statements committed one by one

Status: fixed
Area: clients
Severity: loss

**Found by** a developer (a model), by reading.

**How it showed.** In a test: a `Tx` ran `COMMIT` as a statement, and then a DELETE, which was sent outside any transaction. `Rollback` would have succeeded and undone nothing. A `Batch` with a `ROLLBACK` applied its later statements, and failed.

**Cause.** The writer fails a stream's statements only after an end that its client didn't ask for. A `Tx` never looked whether it was still in its transaction.

**Fix.** As with `database/sql`'s own `Commit`, the `Tx` is then over, and runs nothing more. It goes by the baton's mark, and for its first statement by the text. A `Batch` refuses such statements before it sends any. A script that goes on after its own `COMMIT` does as it says.

**Test.** `TestNoStatementRunsAfterOneHasEndedItsTransaction`.
