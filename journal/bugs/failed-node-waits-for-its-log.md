# A node that had failed didn't exit while nobody read its log

Status: fixed
Area: operations
Severity: outage

**Found by** an independent tester (a model), by reading [the fix for a blocked standard error](blocked-stderr-stops-failover.md).

**How it showed.** With its standard error a full pipe, a worker that ended with an error stayed alive, so nothing would have restarted it.

**Cause.** `main` printed the error past the log's queue.

**Fix.** A node's or a proxy's last error goes through its queue. Other commands still wait for their reader, as a pager needs.

**Test.** `TestANodeThatFailsExitsThoughItsLogIsStalled`.
