# A connection that closes with keys off leaves cascades refused

Status: open
Area: sql
Severity: outage

An independent tester (a model) found it. A connection of `@tursodatabase/serverless`, or of the `database/sql` driver, sends `PRAGMA foreign_keys=OFF` outside a dump, and closes without `ON`.
The tenant's cascades then fail until the admin token sends `ON`. So they do after such a script in the shell of 0.4.0, and after more than 256 streams had keys off at once.

**Cause** [The note](../keys-off.md) waits for that stream's `ON`.

**Why it stays** A pool and the `libsql` package close streams in the same way while their applications still count on the PRAGMA. To end the note there brings back [a loss of rows](go-pool-loses-keys-off-and-cascades.md), which is worse.
