# Where failures stand

**Slow disks meet their goal, and silent zones and stalling workers refuse nothing. The other goals are missed in part, or in some runs.**

## The table

All nodes ran on one machine. "Crowded" is a machine of AMD EPYC cores that other jobs were using too, so those times are likely too long.

| Fault | Goal | Measured | Runs |
|---|---|---|---|
| 8,000 tenants killed, on full cores | 1 s, and the others' p99 25 ms | Missed: 1.31 s, and 60 ms | 1, crowded |
| A silent zone at 60% load | 2 s, no refusal, and its return under 1 s | Requests 1.9 to 2.0 s, but transactions 2.4 to 3.4 s. No refusal. Its return 0.2 to 1.05 s | A few, crowded |
| Two stalling workers | 5 s, and the others within twice the calm p99 | 3.75 s and 3 to 9 times. On the latest build, 5.3 s and 1.0 to 1.7 times. No refusal | 1 crowded, then 1 alone |
| Slow disks | Twice the calm p99, after 10 s | Met: 0.7 to 1.4 times. The longest waits were 7.4, 4.2 and 4.3 s | 3, alone |
| A capped zone | 5 s, and nothing fails | 4.96 s and no refusal, but 84 open transactions failed | 1, crowded |
| [A lost zone on S3](lost-zone-on-s3.md) | Amazon's rates, and 5 s | 3.7 s for 20,000 tenants, and 8.4 s for 30,000, both scaled down | 1 each, crowded |

The crowded runs are from before the latest changes to standbys' copies, which leave quiet tenants cold and will lengthen a stampede. The capped zone's longest wait was for a late copy of a `BEGIN`, which now holds the turn for 250 ms and not 5 s.

`bench month-end --cores 8` missed its rate target of 80% in three runs alone, with 79, 64 and 79%. Against the time of a report with one on each core, those are 87, 69 and 95%.

On 12 real workers with 40,000 tenants and 4,000 commits a second, one silent zone gave a longest wait of 3.3 s and no refusal. 40 open transactions were lost, and its return took 3.7 s. Their hosts took 13 to 21% of their time.

## Once the balancer went by the queue

These runs of 90e4a7ae had twelve cores to themselves, on a machine whose other cores were crowded, with their data in memory. No request was refused, and all books were right.

| `paddock bench` | Longest wait, s | The others' p99 | Open transactions that failed |
|---|---|---|---|
| `stampede --cores 8 --large-mb 20 --via proxy --calm 15s`, twice | 1.27 and 1.13: missed | 44 and 70 ms: missed | |
| `zone --cores 6 --tenants 1800 --large-mb 10 --warmup 16s --seconds 14`, which came to 53% load | 1.8, and 2.2 for a transaction: missed. Its return 0.25 | 3.3 to 6.2 times the calm one, for all tenants: missed | 2 |
| `sick --cores 6 --tenants 1800 --large-mb 2 --rate 1000`, with `--fault stall` | 5.3: missed | 1.7 to 2.4 times: missed | 2 |
| The same with `disk` | 3.4 | 1.5 to 1.7 times | 0 |
| With `cap` | 2.5 | 0.7 to 1.0 times | 71: missed |
| With `noisy`, at `--rate 2000`. Nobody went out, and 3 tenants moved | 0.1 | 3.8 to 10 times | 0 |

So leaving quiet tenants cold didn't lengthen the stampede, as we had feared. One run of 9fadf88c with stalling workers, at 51% load where the one above had 46%, gave 10.0 s and 9 refusals. Single runs differ that much, so we claim no gain there.

## What wasn't built

| Idea | Why not |
|---|---|
| Batch takeovers' calls to storage | In a stampede the workers use 4.2 cores and the stores 1.7, and the workers' profile is flat. So it can't give the third that is needed and also free the cores |
| Spread the heirs | With four workers, all three survivors are heirs already |
| Put off a pull while a transaction is open | It would push a capped zone's waits to about 5 s |
| Have the proxy replay an open transaction at the heir | The client has seen its reads, which the heir might answer differently |

Two changes weren't timed by themselves. Building copies takes at most a quarter of a worker's cores, and repairs are put off only while requests queue or failovers run.

In the capped zone, one worker heard the verdict 1 s late, because its coordinator was in that zone. Complaints could travel with heartbeats instead.
