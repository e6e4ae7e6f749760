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

`BenchmarkFollowing` and `BenchmarkFollowingThroughFailovers`, in `e2e`, run `bench app` with 60 ms to SeaweedFS. Each row is one run. "Quiet" is twelve cores of their own, with a shared disk. "Crowded" is twenty cores at a load of 60 to 120.

| Commits a second | Cores | Worst lag, s | Requests a second | More CPU on workers |
|---|---|---|---|---|
| 1,000 postings | Quiet | 2.5 | 3.0 | |
| 1,000 of the mix | Quiet | 2.5 | 3.0 | |
| 5,000 postings | Quiet | 2.6 | 3.1 | |
| 10,000 postings | Quiet | 2.7 | 4.7 | |
| 400 of the mix | Crowded | 3.0 | 3.3 | 1.8% |
| 5,000 postings | Crowded | 3.4 | 4.0 | 2.6% |
| 10,000 postings | Crowded | 5.0 | 21 | 8.4% |
| 10,000 postings asked for, and 6,800 made | At a load of 290 | 55 | 6.0 | 7.5% |

CPU was first compared before, during and after, in the quiet runs. That gave from 11% less to 21% more, which was the machine's drift. So the benchmark now runs two like clusters at once, and follows each in turn.

**At 10,000 postings a second the aim of 5% was missed** in that run, though [not on an idle machine](#a-second-test). The copy on the commit's path is only 0.7% of a profile. The likely cause is the checkpoints, whose files pass through workers: that run was long enough for them to begin, as its requests show.
That wasn't separated. A follower that read files straight from storage would avoid it, but would need the cluster's secret.

| Worst lag through a failover, s | A worker is killed | Then another hangs |
|---|---|---|
| The mix flat out, 1,000 tenants, quiet | 4.6 | 5.9 |
| With 100,000 cold tenants, crowded, right after the first copy, in two runs | 8.3 and 12.3 | 5.3 and 9.6 |
| The same, listing all heads | 10.3 | 10.4 |
| 25 s after the first copy | 4.5 | 8.6 |
| The same, listing all heads | 6.5 | 8.4 |

The first of those runs seemed to show that the stores' memory gained nothing. But a fetch settles a cold head, which counts as a publish, so the first copy had just put every name there.
At this size it gains one round at most. By the 17 µs that a listing takes for each tenant, it should save half a minute at two million, but no such size was tried. The follower was beside the cluster in all runs.

## What the tests can see

The property test plays workers that commit, move, fall silent, restart, overflow and lose logs, beside followers that are killed, doubled and divided anew, and a place that refuses writes and is pruned.
After each round it compares every tenant in the place with what clients were told before the reported moment. It found two mistakes before they were merged:

- A worker that joined and was removed between two rounds took its news with it unnoticed. The roster now counts the removed.
- A new outbox told of open tenants outside its follower's share.

Eleven safeguards were then removed one at a time. The usual ten seeds noticed eight. The other three matter only while a file is slow to copy, and got a test of their own.

One seed in 400 later showed that a slow reader could list a tip that was deleted before it was fetched. Readers now list again.
`paddock verify --follow` kept every promise through 21 faults in four minutes. Its log showed a follower asking for 12 s what restarted stores couldn't remember, so it now gives that up once it has taken as long as a listing of all heads.

## A second test

An independent tester (a model) read the code against each promise. That found six bugs, in [the index](bugs/README.md): a suspended follower, marks of other places, one wrong clock, lost objects, a silent prune, and an unreadable file of the audit log.

Faults found none. Beside `paddock verify`, a script created, wrote, forked, imported, vacuumed, restored, deleted, undeleted, purged and put to sleep tenants of its own, while it pruned, killed followers and divided them anew.
Whenever the status said that an operation was copied, it exported that tenant and compared its rows. The machine's load was 70 to 200.

| Cluster | Faults | Comparisons | Median and worst lag, s |
|---|---|---|---|
| Three stores, with a group added and a worker removed | 28 | 942 | 3.6 and 18 |
| Six voters in three zones, commits on three disks, checkpoints every 6 s | 38 | 1,187 | 4.0 and 25 |
| Storage on S3 | 29 | 815 | 4.1 and 18 |

Two comparisons differed, both of one tenant. The audit log showed that the script had restored it to another txid than it meant, which it had read just as a worker was killed, without looking at `stale`. The backup had what that txid held.
The faults overlap, and include power cuts. For 20 s after two stores restart, each short listing waits 5 s before the follower lists all.

These held too: a transaction of 300 MB, its VACUUM and its restore, byte for byte; a follower paused for longer than the retention; erasure, by a search of every unpacked object; a revoked token; two followers; and a bucket with Object Lock.
Reading found nothing wrong in checkpoints that replace a draft, or in how `Lately` meets restarts, old disks and moves of slots.

`BenchmarkFollowing` was run three times at 10,000 postings a second on 32 idle cores. That machine had no S3 server, so the place was a directory. Workers took 0.6, 2.1 and 1.7% more CPU, and the worst lag was 2.5 s.
In a profile at 5,000 postings, outboxes and their answers were 1.3% of workers' time, and checkpoints' files 0.1%. So the 8.4% above was more likely the crowded machine than the files.
