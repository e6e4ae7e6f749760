# A connection of @tursodatabase/serverless fails for good once its ROLLBACK is lost

Status: open
Area: clients
Severity: outage

- Symptom: A connection of `@tursodatabase/serverless` fails every call with `STREAM_EXPIRED`
- Trigger: An outage took both a statement of `db.transaction()` and its `ROLLBACK`
- Remedy: Send `ROLLBACK` again, or open a new connection

An independent tester (a model) found it. The proxy was stopped between two statements of a `db.transaction()`. Every later call on that connection failed with `STREAM_EXPIRED`.

**Cause.** The client's one `ROLLBACK` met the same outage, so it stays at its transaction's URL, where all but `ROLLBACK` is refused. `db.transaction()` sends its `BEGIN` outside its `try`, and so never sends another.

**Why it is open.** The idea was to let a lone `BEGIN` end that state. It is unsafe when callers share a connection. A is between two statements. B's `BEGIN` meets the outage, so the client drops the baton, and A hears nothing. B tries again, and its `BEGIN` now succeeds. A's second statement and its `COMMIT` then commit half of A. The server gets the same requests as from an application that has begun afresh, so it must refuse both.
A build with that change bore this out on the real client: A reported success, and only its second row was stored. Without the change, A failed and stored nothing.

**To avoid it,** send `ROLLBACK` after `STREAM_EXPIRED`, or open a new connection.

**Checked** by a second developer (a model), against the source of 1.4.1. The lost request never arrives, so nothing shows whether it was A's `ROLLBACK` or B's `BEGIN`, and no `BEGIN` proves that A is over.

A third developer (a model) built one more way: to let the `BEGIN` succeed in the lost transaction, so that its first statement fails and the client sends `ROLLBACK` by itself. The tester's script then passed.
But on a shared connection A's second row was stored alone, so it was taken out. No count or delay can help, since A may resume after any number of B's calls, with the bytes of any plain write.
`transactionAsync()` has a connection of its own for each transaction, and so doesn't have the bug.
