# Concurrent transactions that have rolled themselves back keep their room, and their tenant can begin no other

Status: fixed
Area: transactions
Severity: outage

Found by an independent tester (a model), trying [the fix of their resends](resend-in-transaction-changes-answer.md). It needs no fault. Nothing is lost. Release 0.2.0 doesn't have it.

**Promise** "Outside a transaction a stream costs the server nothing", a silent transaction ends after 60 s, and a tenant may have 256 open ones (docs/applications/sql.md).

**Steps**

1. On a new stream, send `BEGIN CONCURRENT` and a `SELECT`.
2. Send an `INSERT OR ROLLBACK` that breaks a constraint. SQLite has now ended the transaction, so send nothing more on that stream.
3. Do that 256 times, one after another. With `--memory 1GiB`, 136 are enough.

No transaction is open, yet every `BEGIN` of that tenant gets 429: "it has reached the limit of 256 open transactions", or "has its share of the writer's memory". Every run. By the code, each stream is kept for 5 minutes.
A client that sends `ROLLBACK` or `close` after the error, as the Go client's `Transact` does, is safe.

**Control** 300 leave the tenant serving if they begin with a plain `BEGIN`, if `ROLLBACK` follows each, or on release 0.2.0.

**Cause** `owesRepeat` (internal/worker/engine/park.go) holds the stream, to answer a resend. It counts against `maxStreams` and keeps its claim on memory. It is in no transaction, so `police` gives it `streamIdle`.

**A right result** Such a stream keeps only its answer, or gives way to a new transaction.

**Fix** A tenant keeps only its last 8 such streams. The cost: a resend after 8 later ones gets `STREAM_EXPIRED`, as every such resend did in 0.2.0. Its transaction is rolled back either way.
Those 8 at first kept their whole claim on memory, so the same tester filled a worker with 60 tenants. They now claim only their answers.

**Tests** `TestTransactionsThatEndedThemselvesLeaveTheirMemoryToOthers` and `TestTransactionsThatEndedThemselvesLeaveRoomForOthers`.
