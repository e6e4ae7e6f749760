# A request that adds rows can take over 10 s

Status: fixed
Area: transactions
Severity: outage

**Found** by an independent tester (a model), in [the last check of the promises](../promises-checked.md#the-last-check). Three requests of one tenant took 10.8 to 12.4 s while no worker could reach storage.
Another tester (a model) later showed that it needs no fault: behind a concurrent transaction's long `INSERT ... SELECT`, three inserts of one row got `SQLITE_BUSY` after 5, 9 and 13 s.

**Cause.** `awaitNumbering` waited for 5 s in each statement, whatever was left of the request's time, and held the write turn meanwhile.

**Fix.** Those waits, and the long ones for storage, share the time that the request had left when its SQL began.
`TestARequestsWaitsForRowIDsShareItsDeadline` and `TestAWaitForRowIDsLeavesLessForStorage` show it. The waits for a core and for memory are as they were.

The first run also showed [a false alarm of `paddock verify`](verify-rejects-busy-for-rowids.md).
