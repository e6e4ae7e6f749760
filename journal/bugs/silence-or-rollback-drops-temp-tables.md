# A lost transaction destroys temporary tables, and a DELETE can then empty the main table

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "with temporary tables lasts 5 idle minutes"

**How it showed.** Each stream makes a temporary table before its transaction. All three cases, in 2 of 2 runs:

1. A batch's conditional ROLLBACK runs. After the client's ROLLBACK, the table gives `STREAM_EXPIRED`.
2. The transaction is silent for 5 s while a writer waits. Likewise.
3. It drops the temporary `items`, and a write gets `SQL_TIMEOUT`. ROLLBACK succeeds, which should bring that table back. `DELETE FROM items` then empties **the main table** of that name.

The control ends each transaction with a plain ROLLBACK, and keeps every table.

**Cause.** internal/worker/engine/requests.go marks the transaction lost, and internal/worker/engine/park.go holds no such stream. internal/worker/engine/stream.go ends the whole stream. internal/worker/engine/statement.go asks whether there are temporary tables now, and not at BEGIN.

**Of the same kind.** [conflict-or-trigger-drops-temp-tables](conflict-or-trigger-drops-temp-tables.md).

**Fix.** Every loss goes through `loseTransaction`, which rolls a connection with temporary objects back in SQLite and keeps it. The writer holds such a stream while its transaction is lost. A connection counts as having temporary objects until the transaction that dropped them has ended, and the baton says so. If they are gone, the first statement after ROLLBACK gets `STREAM_EXPIRED`, and only that closes the stream: a baton that was simply missing let a client start a new stream, unwarned. A silent transaction with temporary tables now takes a real rollback, in the write turn.

**Test.** `TestALostTransactionLeavesTemporaryTablesOrClosesItsStream`.
