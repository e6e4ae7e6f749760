# On saturated links, a failover keeps small requests for 12 to 40 s

Status: fixed

An independent tester (a model) found it, on real processes.

**How it shows.** The links between nodes share 3 Mbit/s, or 1. Sixty clients each send one small INSERT at a time, to any worker, over links that are free. Every 11 s one worker is killed and restarted.
Between 7 and 29 requests a minute then take over 10.5 s. The slowest of each run took 12 to 16 s, and in one run it had no answer when its client left at 40 s. It showed in 5 runs of 5, and through the proxy in a recorded history.
That history lost and doubled nothing. With no kill the slowest took 9.4 s, and with free links 0.1 s. No worker's `/healthz` took over 0.1 s, so the machine didn't stall.

**The promise.** Every SQL request is answered within 10 s, under several faults too, and one that is held up on its way "gets 504 at 9.5 s" ([guarantees.md](../../docs/guarantees.md)).

**Cause.** At 9.5 s, `Watch.Look` in `router/routing/watch.go` trusted a worker that is alive to be running the SQL, and from then on waited without a limit. It gave up only if the first probes
showed a [delayed arrival](edges-of-the-time-bound.md). In the workers' logs, the late requests were refusals: a last attempt that left at 8.9 s ended 3 s later. Probes judge a worker by the time since its last answer,
and on a full link answers keep coming, each of them seconds old.

**Fix.** An attempt also counts as delayed if, at any look, round trips to most nodes took over 125 ms. So a small request that has no report gets 504 at 9.5 s. It is never 503, since the attempt may yet apply.

That alone would end requests that rightly take long with no SQL running. So a writer now also reports, twice a second, one that waits for a core or for memory, or whose commit is large enough to be uploaded.
Such a report earns no time.

**Rejected.** Giving up every request that has no report needs no look at the links, but on healthy ones any wait that we had overlooked would cost an answer. Our first version reported those waits as running time.
An upload to storage that hangs would then have got its time back, and been tried again.

**What is not changed.** A request that has been reported, or whose body is over 64 KiB, is still waited for, and its answer may be late by its time on the links.

**Cost.** On lagging links, a request whose answer or first report is still on its way at 9.5 s gets 504, where it might have been answered later. Each commit takes one more lock, to count its pages.

**Tests.** `TestARequestThatWasDelayedOnItsWayEndsInTime` in `routing`, `TestAnUploadIsReportedButEarnsNoTime` in `tenant`, and `TestOneCallClaimsItsMemoryBeforeItTakesIt` in `engine`. No test covers the report of a wait for a core.
The tester's case had 4 to 16 requests over 10.5 s in each of 3 runs before. It had none in 4 runs with the first version, or in 4 with the last, at 3 Mbit/s and at 1. No worker logged a wait over 9.7 s, but the slowest client of a run
saw 9.8 to 10.1 s. We didn't trace the difference: it may be the wait for a restarted worker to begin serving.
