# A noisy fleet keeps its workers

**Where every machine is slow now and then, a worker that doesn't crawl must be slow for 2 minutes before it goes out, and is then emptied at 100 tenants a second.**

## The problem

A developer (a model) ran 12 workers of 8 cores on virtual machines, whose hosts took 2 to 30% of their time, changing by the minute. They served 40,000 tenants at 6,000 commits a second.
Within five minutes four workers were out. There had been 15,700 moves for slowness, 14,600 for balance and 23,000 swaps of standbys. The p99 of reads was 143 ms, where release 0.5.0 had 28, and 241 open transactions had failed. Standbys' copies had a share in that too.

No tenant was pulled, so the verdicts were mild ones, and each was right for its four seconds. 0.5.0 has the same limits, but by its code it takes a machine with one queued request for full, and so under load it hardly ever evicts.
[Measuring room by CPU](sick-workers.md) took that accident away. And each verdict cost much: 3,300 tenants left in 2 s, from a machine that was short of CPU, for heirs where they were cold.

## Options

| Option | Verdict |
|---|---|
| Higher limits | Rejected. A machine that loses 30% of its time looks like the one that loses half in `bench slow`, which doubles everyone's p99 and should go in seconds. What differs is the rest of the fleet |
| Compare with each peer's worst of the last minutes | Rejected on paper. One storm of wakes would raise the limits for all |
| At most one machine out for a mild verdict | Not built. It bounds the churn, but never ends it, since the next goes out as the last returns |
| A fleet is noisy once two others were nearly convicted | 37 evictions in the model, against 41. The bug below hid most of whatever it gains |
| **A fleet is noisy once two others have been slow beside the median** | Chosen. 3 evictions, all in the first 12 s |

The model is `TestANoisyFleetEvictsSeldomButStillLosesAMachineThatIsWorse`: ten fleets of 12, for ten minutes each. A machine that crawls still goes out in 7 s there, and one that stays slow in about 2 minutes.

Two more changes bound what a mild verdict costs, and weren't timed by themselves. The worker moves 100 tenants a second, the busiest first. And writers swap it out as a standby at 2 tenants a second, and not 40, since a slow standby is only the spare.

`paddock bench sick --fault noisy` has such a fleet of six. In one run of 45 s, nobody went out, no tenant moved, no transaction failed, and the longest wait was 152 ms. We didn't run the earlier build in it.

## A worker that stays must shed

In the next run on those machines, at 15,000 commits a second, one worker lost 55% of its time and had 7% idle, while others had 25 to 39%. Its process used 35% of its cores, and that was all that the balancer saw. So it gave nothing away, and in the course of the runs 38 orders gave it tenants.

The balancer then counted stolen time as used, averaged over about 5 s. Such a worker took nothing from 60% on, and from 80% on it shed what would level it with the idlest. One order may move a tenth of its tenants, where the bound was 100. Only unit tests covered this, since pausing a process, as `bench sick` does, shows no stolen time.

That sum still missed a full worker, so the balancer [now goes by the queue](balancer.md#a-full-worker).

We didn't lower such a worker's fair share. Stolen time changes by the minute, and tenants would follow it even in an idle fleet.

## Wrong guesses

- That the noise need only be looked at in a second in which the worker is over the limit. In the next quiet second, the evidence that it had gathered then convicted it by the usual rule. So the first two forms gained nothing.
