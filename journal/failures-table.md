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

## What wasn't built

| Idea | Why not |
|---|---|
| Batch takeovers' calls to storage | In a stampede the workers use 4.2 cores and the stores 1.7, and the workers' profile is flat. So it can't give the third that is needed and also free the cores |
| Spread the heirs | With four workers, all three survivors are heirs already |
| Put off a pull while a transaction is open | It would push a capped zone's waits to about 5 s |
| Have the proxy replay an open transaction at the heir | The client has seen its reads, which the heir might answer differently |

Two changes weren't timed by themselves. Building copies takes at most a quarter of a worker's cores, and repairs are put off only while requests queue or failovers run.

In the capped zone, one worker heard the verdict 1 s late, because its coordinator was in that zone. Complaints could travel with heartbeats instead.
