# A continuous backup

## The problem

An independent tester (a model) killed a whole region and lost 2,490 acknowledged commits, which was all since the last [snapshot](backups.md). At two million tenants that would be up to 19 minutes of books.
The aim was under 10 s, also through a failover, for under 5% more CPU on workers, with no commit waiting and a lag that is never optimistic. [The manual](../docs/internals/continuous-backup.md) has the design that was chosen.

Only the chosen options were built, except where a commit is named. The other figures are estimates for 133,000 open tenants on 1,000 workers.

## Where the records come from

| Option | Verdict |
|---|---|
| Snapshots every few seconds | Each makes every open tenant checkpoint |
| The feed of changed tenants, and then each one's tail | This was the plan, and needs nothing new. But it is a routed call and a read of a head for each tenant in each round, some 60,000 a second. A checkpoint between two rounds takes the records away, and with them the chance to avoid its files. And notices are only hints, so they can't prove a lag |
| Each worker writes to the place | No second hop. But every worker needs the bucket's keys, so a thief of one can reach the backups. It makes 500 objects a second, and a reader must look in all of them |
| **Workers keep a copy of new records, and a follower collects them** | One call for each worker in a round, and one object for all. The tail is still used after a gap |

The copy is made on the commit's path. At first each tenant's records went into a buffer of their own, whose growth cost 1.5 µs a commit. In shared slabs it costs 0.5 µs (`BenchmarkAppended`, on a loaded machine).

## How a tenant is found

Ten minutes of a tenant's records lie in 300 batches. An index of them would still mean 300 requests for each tenant, and to replay all batches first would keep a restore from serving.
So batches are sorted by name and merged eight at a time, as in a log-structured tree. Each record is written three or four times, and a reader makes about twenty requests at once.

The first sketch put those layers on top of a snapshot that all processes share. They would then have had to agree on when to move to the next one. Instead each has a bottom layer of its own, which it writes when it starts.
That costs a restart the reading and writing of its share's index. In return there is no coordination, and a change in the number of parts, or from plain snapshots, is the same code as any restart.

Checkpoints' files are still copied one by one, as any backup does, since they are the tenant's history. So the requests are level only as to commits: they rise with checkpoints, which a busy tenant makes after each 2 MB of log, and any tenant when it goes to sleep.
To pack those files too would make pruning and erasure rewrite packs.

## What a dead worker did last

A worker may create, delete or put to sleep a tenant, and die before it is asked. A silent one may even go on committing.

| Option | Verdict |
|---|---|
| Take a worker that is listed as down to have done nothing | Optimistic, and it would leave those tenants out for good |
| List all heads (444160c4) | Sound, but the lag grows with the tenants, and stays so while any worker is down |
| Each worker notes its cold heads in storage before it answers | Sleeps and creations would wait for it, and would depend on the first group |
| **Stores remember the names of their latest heads** | Nothing waits, and nothing is stored. S3 can't, so there all heads are still listed |

A first version noted a name when its head changed. But a head can reach one store long before a retry settles it, so a store now notes every publish, and the span covers calls that were under way.

## Measured

`BenchmarkFollowing` and `BenchmarkFollowingThroughFailovers`, in `e2e`, run `bench app` with 60 ms to SeaweedFS.

## What the tests can see

The property test plays workers that commit, move, fall silent, restart, overflow and lose logs, beside followers that are killed, doubled and divided anew, and a place that refuses writes and is pruned.
After each round it compares every tenant in the place with what clients were told before the reported moment. It found two mistakes before they were merged:

- A worker that joined and was removed between two rounds took its news with it unnoticed. The roster now counts the removed.
- A new outbox told of open tenants outside its follower's share.

Eleven safeguards were then removed one at a time. The usual ten seeds noticed eight. The other three matter only while a file is slow to copy, and got a test of their own.
