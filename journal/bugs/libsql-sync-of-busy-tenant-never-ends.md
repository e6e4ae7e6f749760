# A sync of libSQL doesn't end while its tenant is busy

Status: client
Area: clients
Severity: outage

- Symptom: An embedded replica's `sync()`, or a write through it, fails after about 16 s, or behind a load balancer doesn't return
- Trigger: It uses libSQL, and its tenant commits several times in each round trip
- Remedy: Use no replica, or one of `@tursodatabase/sync` that only reads

The author of [embedded replicas](../embedded-replicas.md#speed) saw syncs of 2.2 s on one machine. An independent tester (a model) added 20 ms to each call. At 20 commits a second a sync took 75 ms,
and at 200 it hadn't ended after 20 s. Turso's took 0.2 s at both rates. The client syncs after each write, so writes wait too.

**Cause** libSQL asks until it is told that there is nothing new. The server can't tell the second call of one sync from the first call of another, which must see every commit.
The journal's entry has the two ways to tell them apart that were considered. Each can give a stale answer.

Its case makes the client's calls itself, and commits once between any two.

**Partly fixed** by a second developer (a model). The sync now fails where it hung. Once a worker has seen one run of calls find more for 10 s, it answers 503 to each of the client's seven tries, which take 6 s more.
The replica keeps what it has got, and the next sync starts afresh. The proxy sends all of a sync's calls to one worker. `TestOnlyASyncThatNeverCatchesUpFails` and `TestOneWorkerGetsAllTheCallsOfASync` show it.
A final status would fail sooner. But behind a load balancer, one worker can take a row of healthy syncs for one, and only a retry makes that harmless.

**What is left.** Such a sync still can't succeed, and a write before it [reports its error](replica-write-fails-but-commits.md). Behind a gateway that spreads one client's calls over workers, it still doesn't end.

**Why the rest stays open** A third developer (a model) went through the ways left, and built none. A sync ends only at the answer "nothing new", and that is right only if no commit was acknowledged between the last frames and the sync's first call.
A call names just a frame. So take a client that got frames up to N, and a commit that followed. The call from N may go on with that sync, or come from the same program after a restart, or from another replica at N. They are the same bytes, and the last two must get the commit.

| Way | Why not |
|---|---|
| Say "nothing" once for each answer that ended at N | A restarted client, or another replica, can take that turn and miss its own write. Workers don't share such counts either |
| Say it only within a few milliseconds of that answer | The bug needs a long round trip, so the window must be long too |
| Make it true, by holding the tenant's commits for a round trip | It is the only safe one. But any reader on a slow link could then stall a hot tenant's writes at each sync, and the worker that serves a sync would need a new message to the writer |

**Not fixed, but [refused by default](../refused-clients.md).** It shows only after `paddock clients allow libsql`.
