# A silent zone costs a very busy fleet waits of about 5 s, and refusals

Status: fixed
Area: cluster
Severity: outage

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

Its expected failure, `paddock bench overload --workers 4 --tenants 3000 --duration 24s --times 0.66 --pause`, was a small likeness of it. One of four workers is paused at two thirds of the peak, on three cores that all share.
The longest waits in two runs were 5.6 and 5.2 s, and 0.1 s with no pause. Nobody has traced whether the cause is the same.
A later run gave 5.4 s, with no error other than 429, and no light tenant refused. That misses the aim, and keeps the promise of 10 s.

## A shorter queue, built and taken out

Another developer (a model) halved the longest wait at a gate, to 2.5 s. Under the case's load the longest wait then fell to 3.5 and 3.9 s, from 4.6 and 5.5 s. But light tenants had two requests refused, and then one, where none had been.
So it meets the aim only by refusing those who should go first. No run had a wait of 10 s, or an error other than 429, so what is left is the cost of a failover in CPU.

## Recoveries

A further developer (a model) found that workers took the backlog for a flood, and [now serve it in order](../recovery.md). With 56 to 59% of the cores busy, a request then waited 1.6 to 2.2 s, and none was refused.
The case is busier than that. In three runs with the first form of those changes its longest wait was 4.9 to 5.1 s with no refusal, against 5.5 to 5.8 s and 273 to 6,202 refusals without them.
With the final form, two runs gave 4.4 s and none, and 5.1 s and 51.

## The cause, and the fix

A further developer (a model) logged every gate four times a second. The workers' queues were short by then. The backlog stood in the **client's** queues, which still served the light tenants first, so the eight busy ones waited until all of it had gone.
The proxy and the Go client now have a recovery too: for 10 s after a worker has left a request unanswered, their queues go by arrival. They go back to shares if that queue's worker sheds, or if they have to refuse a request.

Each build ran the case, at 18 s, 18 times on three cores of a 32-core machine, in turn. None refused a request.

| | Longest wait, s: the median and the range | Light tenants' p99, s |
|---|---|---|
| Before | 2.9 (1.9 to 4.7) | 0.2 to 1.0 |
| After | 2.3 (1.8 to 3.0) | 0.4 to 1.7 |

So light tenants now share the wait, which is the price. On a crowded machine, four runs before gave 3.0 to 5.2 s, and three after 2.3 to 2.6. A fourth had 5.1 s and 11,872 refusals, 13 of them light tenants'.
Its cores had been full before the fault, with a median wait of 40 ms, so its backlog could never end. The rule about refusals came from that run. Nobody has run the zone again on 30 workers.

**Test.** `TestAFailuresBacklogGoesInOrderAndAFloodByShares`.
