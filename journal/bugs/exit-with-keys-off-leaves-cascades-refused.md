# A program that exits with keys off leaves cascades refused

Status: fixed
Area: sql
Severity: outage

It is what remains of [a bug](closed-connection-leaves-cascades-refused.md) that an independent tester (a model) found. A program sends `PRAGMA foreign_keys=OFF` on a stream that it keeps, and ends with neither an `ON` nor a close.
The tenant's cascades then fail until an operator ends [the note](../keys-off.md). A dump is such a program, unless it goes to an empty tenant in one call. So they do after the Go client of 0.4.0 has closed with keys off, after more than 256 streams had keys off at once,
and after a stream of the Go client or the shell had both keys off and a temporary table, if a move or the driver's pool ended it.

**Why it stayed open** A program that has ended sends what one does that has lost its stream: nothing more on that stream. The next `DELETE` may be that one's, and [it must not cascade](go-pool-loses-keys-off-and-cascades.md).

**What we tried** The Go client kept its own notes. A `Session` left none, and a `sql.DB` named its connections' switches in a new field of each request, so they ended with the process. That cured the exit, but an independent tester (a model) found two new bugs, and we undid it.

- A worker of 0.4.0 ignores the field. After a move to one, as in a rolling upgrade, the pool's `REPLACE` on another connection deleted the children. Waiting for the cluster's level would need both mechanisms in the client.
- A query that timed out with the PRAGMA's name in an argument left its pool refusing cascades until it was opened again, and no operator could end that. Counting only statements that set the PRAGMA mended this one.

**Fix** No tenant remembers a PRAGMA any more. What a schema tool may count on goes with its token, and binds no other client: see [the rule](../pragmas.md). `TestASchemaToolStopsNoOtherClientsCascade` and `TestASessionKeepsItsKeysOffAndStopsNoOtherClientsCascade` show it.
