# After a writer's short pause, a SELECT that is reading pages gets 504

Status: fixed
Area: replication
Severity: refusal

**Found** by an independent tester (a model), who tried [what another fix left](lag-cuts-off-page-reads.md). It is a regression: 0.2.0 answers this request.

**How it shows** The stores are 100 ms away each way. The writer is paused for 0.8 s as another worker forwards a SELECT of 30 rows that aren't cached. It got 504 at 9.6 s in 4 runs of 4. With no pause it got 200 after 18 s, and with the pause on 0.2.0 after 19 s. Nothing is lost.

**The promise** Page reads count as the SQL's own time. Only a delayed request that still waits may get 504 at 9.5 s.

**Cause** `Watch.Look` gives up a small request that [arrived late](edges-of-the-time-bound.md) and has no report. One step with fewer than 64 page reads never reported, and nor did a rehearsal.

**A wrong guess** Batches of UPDATEs seemed safe. But a write rehearses only within half a second of its tenant's last fetch, and the pause was longer. With the link cut for 0.6 s instead, and other readers at work, a batch of 30 got 504 in 2 runs of 2.

**Fix** The engine hears of each page that has come. A statement that has waited for storage then reports how long it has run, twice a second, as it does between steps. A rehearsal reports once it has read for half a second, and earns no time by that.
The router's rule is as it was. The SELECT now gets 200 after 19 s, and the batch after 13 s. Delayed requests that wait for the write turn, with a short rehearsal or none, still end at 9.6 s, and those whose storage hangs at 9.1 s.

**Rejected** To report when a wait for storage ends would give a read that failed after 8 s that time back. To report when one begins would let a delayed request pass 10 s while storage hangs.

**Cost** One call and one load for each page that SQLite lacks in its own cache, with no clock and no timer. `BenchmarkSteadyPosting` shows no change beyond its noise. As with other long SQL, a delayed request that has read pages for half a second, and then waits, may pass 10 s by the time that it travelled.

**What is not changed** SQL that begins after 9 s by the forwarding worker's clock, or whose first page is still on its way at 9.5 s, has only waited, and gets 504.

**Test** `TestSQLThatReadsFewPagesSlowlySaysThatItIsAtWork` in `engine`, for a step and for a rehearsal.
