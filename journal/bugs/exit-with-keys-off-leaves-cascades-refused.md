# A program that exits with keys off leaves cascades refused

Status: open
Area: sql
Severity: outage

- Symptom: Cascades fail after a program has ended
- Trigger: `@tursodatabase/serverless` or the `database/sql` driver sent `foreign_keys=OFF`, and exited with neither an `ON` nor a close. With the Go client of 0.4.0, a close is not enough. Or over 256 connections had keys off at once
- Remedy: Close the connection before you exit, or afterwards send `PRAGMA /* for all clients */ foreign_keys=ON` with the admin token

It is what remains of [a bug](closed-connection-leaves-cascades-refused.md) that an independent tester (a model) found. A program sends `PRAGMA foreign_keys=OFF` on a stream that it keeps, and ends with neither an `ON` nor a close.
The tenant's cascades then fail until an operator ends [the note](../keys-off.md). A dump is such a program, unless it goes to an empty tenant in one call. So they do after the Go client of 0.4.0 has closed with keys off, after more than 256 streams had keys off at once,
and after a stream of the Go client or the shell had both keys off and a temporary table, if a move or the driver's pool ended it.

**Why it is open** A program that has ended sends what one does that has lost its stream: nothing more on that stream. The next `DELETE` may be that one's, and [it must not cascade](go-pool-loses-keys-off-and-cascades.md).

**What we tried** The Go client kept its own notes. A `Session` left none, and a `sql.DB` named its connections' switches in a new field of each request, so they ended with the process. That cured the exit, but an independent tester (a model) found two new bugs, and we undid it.

- A worker of 0.4.0 ignores the field. After a move to one, as in a rolling upgrade, the pool's `REPLACE` on another connection deleted the children. Waiting for the cluster's level would need both mechanisms in the client.
- A query that timed out with the PRAGMA's name in an argument left its pool refusing cascades until it was opened again, and no operator could end that. Counting only statements that set the PRAGMA mended this one.
