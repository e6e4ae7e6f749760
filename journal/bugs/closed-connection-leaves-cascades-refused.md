# A connection that closes with keys off leaves cascades refused

Status: fixed
Area: sql
Severity: outage

An independent tester (a model) found it, before any release had it. A connection of `@tursodatabase/serverless`, or of the `database/sql` driver, sent `PRAGMA foreign_keys=OFF` outside a dump, and closed without `ON`.
The tenant's cascades then failed until the admin token sent `ON`.

**Cause** [The note](../keys-off.md) waited for that stream's `ON`. A pool and the `libsql` package close streams while their applications still count on the PRAGMA, so to end it at every close brings back [a loss of rows](go-pool-loses-keys-off-and-cascades.md).

**The fix** It ends when the application itself closes. `@tursodatabase/serverless` has no pool, and closes a connection's stream only in `close()` and `reconnect()`, so its notes are marked to end with their streams.
The driver keeps the batons of up to 256 connections that its pool has dropped, and sends their `ON` when the `sql.DB` is closed.
`TestOnlyAnApplicationsOwnCloseEndsItsNote` and `TestASessionEndsItsNoteAndAPoolsConnectionDoesNot` show it.

[A program that never closes still leaves its note](exit-with-keys-off-leaves-cascades-refused.md).
