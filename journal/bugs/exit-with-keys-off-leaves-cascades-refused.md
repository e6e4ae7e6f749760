# A program that exits with keys off leaves cascades refused

Status: open
Area: sql
Severity: outage

It is what remains of [a bug](closed-connection-leaves-cascades-refused.md) that an independent tester (a model) found. A program sends `PRAGMA foreign_keys=OFF` on a stream that it keeps, and ends with neither an `ON` nor a close.
The tenant's cascades then fail until an operator ends [the note](../keys-off.md). A dump is such a program. So they do after a script in the shell of 0.4.0 that spells its `OFF` otherwise than a dump does, after more than 256 streams had keys off at once,
and after a stream of the Go client or the shell had both keys off and a temporary table, if a move or the driver's pool ended it.

**Why it is open** A program that has ended sends what one does that has lost its stream: nothing more on that stream. The next `DELETE` may be that one's, and [it must not cascade](go-pool-loses-keys-off-and-cascades.md).
