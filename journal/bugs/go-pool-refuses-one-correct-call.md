# A pool of libsql-client-go has one correct call refused

Status: open
Area: clients
Severity: refusal

- Symptom: One call on a pool of `libsql-client-go` fails with "your pool has dropped the transaction", and was not run
- Trigger: That connection's last use left a temporary table in its only call, or was a transaction that an outage ended right after its `BEGIN`
- Remedy: Send the call again. Drop a temporary table in the call that makes it

An independent tester (a model) showed it with the real client. A move came between `db.Begin` and `Commit`, which failed as it should. The pool's next `UPDATE` then got `SQLITE_MISUSE`. 0.5.0 doesn't have it.

**Cause** [The mark for a lone `BEGIN`](../pragmas.md#a-pools-lone-begin) is an odd `replication_index`, which only a later result makes even. A statement that fails has no result.

**Partly fixed** by a second developer (a model). If the `COMMIT` of such a lost transaction fails at the writer, that closes the stream, and the pool takes another connection with no error. `TestAPoolGoesOnAfterAnEmptyTransactionIsLost` shows it with the real client.
A `sql.Conn` whose transaction is lost so must be opened again. Whoever refuses a request in the writer's place doesn't do this.

**Why it is open** The refused call is that of a program whose lone `BEGIN` the pool has dropped, and to serve that [commits its statements one by one](dropped-stream-forgets-its-begin.md). The pool replaces the connection, so only one call fails.
