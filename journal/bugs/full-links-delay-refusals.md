# On saturated links, a failover keeps small requests for 12 to 40 s

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it, on real processes.

**How it shows.** The links between nodes share 3 Mbit/s, or 1. Sixty clients each send one small INSERT at a time, to any worker, over links that are free. Every 11 s one worker is killed and restarted.
Between 7 and 29 requests a minute then take over 10.5 s. The slowest of each run took 12 to 16 s, and in one run it had no answer when its client left at 40 s. It showed in 5 runs of 5, and through the proxy in a recorded history.
That history lost and doubled nothing. With no kill the slowest took 9.4 s, and with free links 0.1 s. No worker's `/healthz` took over 0.1 s, so the machine didn't stall.

**The promise.** Every SQL request is answered within 10 s, under several faults too, and one that is held up on its way "gets 504 at 9.5 s" ([guarantees.md](../../docs/internals/promises.md)).

**Cause.** At 9.5 s, `Watch.Look` in `router/routing/watch.go` trusts a worker that is alive to be running the SQL, and from then on waits without a limit. It gives up only if the first probes
showed a [delayed arrival](edges-of-the-time-bound.md). In the workers' logs, the late requests were refusals: a last attempt that left at 8.9 s ended 3 s later. Probes judge a worker by the time since its last answer,
and on a full link answers keep coming, each of them seconds old.

**What we tried, and undid.** An attempt also counted as delayed if round trips to most nodes took over 125 ms, so that a small request with no report got 504 at 9.5 s. The tester's case then had no late request in 8 runs,
against 4 to 16 in each of 3 before. But it [cut off SQL that was reading pages](lag-cuts-off-page-reads.md), with no fault at all, which is worse.

**What is left of it.** A writer reports, twice a second, a request that waits for a core or for memory, or whose commit is large enough to be uploaded. That spares such a request after a delayed arrival, and earns it no time.
`TestAnUploadIsReportedButEarnsNoTime` in `tenant` and `TestOneCallClaimsItsMemoryBeforeItTakesIt` in `engine` cover two of the three.

**Fix.** The rule is back. It had been undone because SQL that was reading pages sent no report, and since [another fix](pause-cuts-off-page-reads.md) it does, as a rehearsal does.
We had thought that a fix needed a timer for each request at its writer. The four rows of `TestARequestThatWasDelayedOnItsWayEndsInTime` are back too, and
`TestSQLThatReadsFewPagesSlowlySaysThatItIsAtWork` holds the reports. In the tester's case, none of 1,459 requests took over 10.5 s, and the slowest got 504 after 10.1 s.

**Cost.** While links lag, a small request that does nothing that is reported for all of 9.5 s gets 504, though its writer may still run it.
