# Two Ruby threads on one tenant freeze their process for 5 s, and lose their transactions

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). Most of six short transactions failed with `STREAM_EXPIRED`.

**Cause.** The gem keeps Ruby's lock during a step. One thread waited at the server for the write turn, so the thread that had it couldn't run, and was rolled back.

**Fix.** [A connection waits for its own process's turn as for a file's lock](../library-failures.md#waiting). A program that sets no `busy_timeout` now gets `SQLITE_BUSY` there, where it used to queue. `TestWithTenantBearsNestingThreadsForksAndAnyName` and `TestNamesRefusalsThreadsAndInterrupts` show it.
