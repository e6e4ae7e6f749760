# A silent zone costs a very busy fleet waits of about 5 s, and refusals

Status: open
Area: cluster
Severity: outage

- Symptom: Requests wait about 5 s, and a few may be refused as overloaded
- Trigger: A whole zone falls silent while about two thirds of the fleet's cores are busy, so that its tenants fill the rest
- Remedy: Keep the workers' cores under 60% busy, and retry refusals

A developer (a model) saw it in [one run on 30 real workers](../grown-fleet.md#a-silent-zone), at 8,300 commits a second. When ten of them were cut off, a read waited up to 7.2 s and a transaction 9.1 s, where the aim is 5 s.
3,312 requests were refused as overloaded. All books were correct.

The load alone kept the survivors' cores about two thirds busy, and the failovers filled them. Many requests also [queued several times](requests-queue-twice-in-a-failover.md), which has since been fixed. The run wasn't repeated.
Over half of the logged waits of 2 s or more ended at one survivor, which had taken over 1,212 tenants, twice the mean.

## Why a zone's failovers fell unevenly

An independent tester (a model) found that the placement alone gives such a share. A tenant fails over to its first standby, which is one of its writer's eight buddies. Each worker drew its buddies by a hash, with no regard to who else has drawn them.
So a survivor is the buddy of four of the lost zone's ten workers on average, but some survivor is the buddy of about seven.

We placed 15,000 tenants on each of 40 fleets of 30 workers in three zones, which differed only in their names.

| The busiest worker of a fleet | Least | Median | Most |
|---|---|---|---|
| Is the buddy of so many of the lost zone's workers | 6 | 7 | 9 |
| Stands by for so many times the mean, if writers ignore how many tenants each stands by for | 1.4 | 1.6 | 2.1 |
| The same, when they heed that, as they do | 1.1 | 1.2 | 1.2 |
| Inherits so many times the mean, if they ignore it | 1.5 | 1.8 | 2.3 |
| **The same, when they heed it** | 1.4 | 1.7 | 2.3 |

So the balancing of standbys doesn't help here. It evens out each worker's total, and doesn't know which zone a tenant's writer is in, or which of its standbys is the first.

## What has been mended, and what is left

[Buddies are now dealt out](../buddies.md), so the busiest survivor inherits about 1.2 shares. [Four other changes](../busy-survivors.md) removed needless waits and refusals, but the aim is still missed when the survivors' cores fill.

In a later run on 30 workers, at 15,000 commits a second, the logged waits were spread over all survivors. The longest were in the queues of a few busy tenants, most likely for their write turns, and one such tenant had waited 6.7 s before the fault too.

The expected failure [`silent_zone_overloads_survivors.py`](../../openbugs/cases/silent_zone_overloads_survivors.py) is a small likeness of it. One of four workers is paused at two thirds of the peak, on three cores that all share.
The longest waits in two runs were 5.6 and 5.2 s, and 0.1 s with no pause. Nobody has traced whether the cause is the same.
A later run gave 5.4 s, with no error other than 429, and no light tenant refused. That misses the aim, and keeps the promise of 10 s.

## A shorter queue, built and taken out

Another developer (a model) halved the longest wait at a gate, to 2.5 s. Under the case's load the longest wait then fell to 3.5 and 3.9 s, from 4.6 and 5.5 s. But light tenants had two requests refused, and then one, where none had been.
So it meets the aim only by refusing those who should go first. No run had a wait of 10 s, or an error other than 429, so what is left is the cost of a failover in CPU.

## Recoveries

A further developer (a model) found that workers took the backlog for a flood, and [now serve it in order](../recovery.md). With 56 to 59% of the cores busy, a request then waited 1.6 to 2.2 s, and none was refused.
The case is busier than that. In three runs with the first form of those changes its longest wait was 4.9 to 5.1 s with no refusal, against 5.5 to 5.8 s and 273 to 6,202 refusals without them.
With the final form, two runs gave 4.4 s and none, and 5.1 s and 51. So it stays open. It hasn't been run again on 30 workers.
