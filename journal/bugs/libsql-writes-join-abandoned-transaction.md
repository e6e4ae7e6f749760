# After an outage in db.transaction() of the libsql package, later writes succeed and are lost

Status: client
Area: clients
Severity: loss

- Symptom: Writes succeed, and never commit
- Trigger: An outage took the `ROLLBACK` of `db.transaction()` of the `libsql` package, so they join its transaction
- Remedy: After its error, send `ROLLBACK` until `db.inTransaction` is false, or open a new `Database`

An independent tester (a model) found it. 0.4.0 has it. The proxy was killed in the middle of `db.transaction()`, which threw. Once the proxy was back, three inserts each reported one change, and none was ever committed. A replica of that package does the same, and `@libsql/client` doesn't.

**Cause.** The wrapper's one `ROLLBACK` met the same outage, and the client keeps its baton when a request fails on the way. So the later writes join the old transaction, and `db.inTransaction` stays true. Each later `db.transaction()` fails at its `BEGIN`, which is outside its `try`, so no other `ROLLBACK` comes. That lasts until the stream has been silent for 60 s, or 5 s if others wait.

**Why it is open.** A developer (a model) recorded the requests of 0.5.29 in two programs. One lost a statement and its `ROLLBACK`, and then sent an insert. The other sent that insert as its transaction's next statement.
Paddock got the same headers and bodies from both, each with the baton of the last answer. Only the TCP connection was new. So Paddock can't refuse the first without refusing the second. Two ways were considered, and neither was built:

| Way | Why not |
|---|---|
| Lose a transaction whose next request comes on another connection, or through another proxy | Any request may go to any proxy, and transactions go on through a proxy's restart. Gateways and pools change connections all the time, and one that keeps its own would hide the outage |
| Lose a transaction in which a `BEGIN` fails | The inserts before that `BEGIN` are lost all the same, and the tester's program sends none. In SQLite the transaction survives that error, and programs use it to find out whether they are in one |

The fix belongs in the client, which should give up its stream when a `ROLLBACK` fails.

**To avoid it,** send `ROLLBACK` after an error of `db.transaction()` until `db.inTransaction` is false, or open a new `Database`. With that `ROLLBACK` added, the tester's program kept all three rows.

**Test.** The case of this name in `openbugs`.

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
