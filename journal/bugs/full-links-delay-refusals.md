# On saturated links, a failover keeps small requests for 12 to 40 s

Status: open

An independent tester (a model) found it, on real processes.

**How it shows.** The links between nodes share 3 Mbit/s, or 1. Sixty clients each send one small INSERT at a time, to any worker, over links that are free. Every 11 s one worker is killed and restarted.
Between 7 and 29 requests a minute then take over 10.5 s. The slowest of each run took 12 to 16 s, and in one run it had no answer when its client left at 40 s. It showed in 5 runs of 5, and through the proxy in a recorded history.
That history lost and doubled nothing. With no kill the slowest took 9.4 s, and with free links 0.1 s. No worker's `/healthz` took over 0.1 s, so the machine didn't stall.

**The promise.** Every SQL request is answered within 10 s, under several faults too, and one that is held up on its way "gets 504 at 9.5 s" ([guarantees.md](../../docs/guarantees.md)).

**Cause.** At 9.5 s, `Watch.Look` in `router/routing/watch.go` trusts a worker that is alive to be running the SQL, and from then on waits without a limit. It gives up only if the first probes
showed a [delayed arrival](edges-of-the-time-bound.md). Here they didn't, though no SQL was reported to run. Most likely the request, or its refusal, was held up on another connection than the probes: we didn't trace that.

A build that leaves out `w.arrival == delayed` had no wait over 10.1 s in 4 runs. But it would also end small requests that rightly wait for memory, unless those reported that they do.

[`full_links_delay_refusals.py`](../../openbugs/cases/full_links_delay_refusals.py) shows it.
