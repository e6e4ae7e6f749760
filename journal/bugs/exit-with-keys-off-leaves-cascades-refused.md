# A program that exits with keys off leaves cascades refused

Status: open
Area: sql
Severity: outage

It is what remains of [a bug](closed-connection-leaves-cascades-refused.md) that an independent tester (a model) found. A program sends `PRAGMA foreign_keys=OFF` on a stream that it keeps, and ends with neither an `ON` nor a close.
The tenant's cascades then fail until an operator ends [the note](../keys-off.md). That takes `@tursodatabase/serverless` or the Go client of 0.4.0, and loading a dump through them is enough.
So they do after a script in the shell of 0.4.0 that spells its `OFF` otherwise than a dump does, and after more than 256 streams had keys off at once.

**What is fixed** Today's Go client and shell leave no note with the tenant. A `Session` never goes on with another stream, and so needs none.
A `sql.DB` keeps the notes of its connections, open or dropped, and names them in each request, so they end with the process and bind nobody else. `TestAGoProgramsSwitchesBindOnlyItsOwnPool` shows it.

**Cost** A pipeline has a new field. A `sql.DB` that has lost a connection with keys off, or the answer to a script that names the PRAGMA, refuses cascades until it is opened again. An operator can't end that.

**Why the rest is open** A program that has ended sends what one does that has lost its stream: nothing more on that stream. The next `DELETE` may be that one's, and [it must not cascade](go-pool-loses-keys-off-and-cascades.md).
