# Zones

## The problem

A failure domain was one flat name, by default the host's. An independent tester (a model) ran 18 workers in three zones, each a network namespace, with 3,600 open tenants and 1,500 requests a second:

- With hosts as domains, 26% of the leases spanned three zones. The status said redundant, and the loss of a zone stranded 19% of the tenants.
- With zones as domains, every tenant had two copies for as long as a zone was away.
- When two zones lost each other and a worker of the third died, 2% of the tenants waited until the link was mended.
- Nothing kept a zone out that fell silent for a second at a time.

Placement was also in five packages, each with its own idea of "apart". It is now `base/placement`, which has no I/O and no clock.

## Where the third copy goes

A takeover needs the writer, or else both standbys (T2). With zone C away and the writer in A:

| The standbys are in | If A fails too | If B does | If the standby in B pauses | A commit is in two zones |
|---|---|---|---|---|
| B only, as before | Goes on | Goes on | Commits wait a second | Always |
| A and B | **Stuck** | Goes on | Commits wait, or are in one zone | Only if B's is required |
| **B and B** | Goes on | Goes on | Nothing waits | If the writer's disk is required |

Our first thought was "any free host in the two zones". But a third copy beside the writer is worse than none. So all standbys are as far from the writer as any worker is, and a tenant does with one sooner than take a nearer second.
When the two share a zone, a commit needs the writer's fsync. That only takes quorums away from C3, so the model's result stands.

Standbys do go beside the writer when no other zone has a worker to offer. The alternative, a checkpoint for each commit, would have hit a cluster in one zone as soon as its first worker in a second went down. The status counts such tenants.

Spreading has a bound. Read for its worst case, our first rule gave every standby of a fleet in one zone to the first worker of a second, or to one with a misspelt domain.
So workers that would get over four even shares are no buddies, if the others can hold two copies.

The third copy waits 30 s. Made at once, it would save each tenant one lease, but would copy every log during the failover, and again if the zone was only restarting.
It then comes by the paced swaps that already replaced strangers, and not by repairs, which run at 320 a second on each worker and hold answers for two round trips.

## Relayed fences

| Option | Verdict |
|---|---|
| Let a worker of the third zone take over | It already may, after 3 s, but only for a tenant whose request reaches it. It holds no replica, so it doesn't know of the others |
| Replace one of two standbys that can't reach each other | With a link between zones down, that is every tenant of the third zone, and it is too late if both faults come together |
| Relay in the transport, for all messages | Commits would flow through a third worker and hide the cut, at twice the delay |
| **Relay only fences, fetches and the news of a settled head** | Chosen |

The model's network already delays, repeats and loses any message, and a fence's answer names its replica and directory, so a relay adds no state to it. The question was liveness, so we wrote the simulation's script first.
It parts the standbys' zones one way or both, lets one standby fall behind, and kills the writer. 41 of 60 timings stalled. With the relay none does.

We had expected fences and fetches to be all. But a standby never got that far: it claims only if the other is alive and also takes the writer for down, and it learns both from heartbeats.
Claiming blindly would let any cut-off standby disturb a healthy writer. Hence the hail, which asks those two things through each buddy, and finds the way as it does.

## Flapping

| Option | Verdict |
|---|---|
| Each worker holds a partner for down until it is steady | The flapping zone sees everyone else flap, and would take over from healthy writers each time it is back |
| A worker counts the times that it heard nobody | It can't tell its own pause from a pause of all, so a stalled network would send every worker out |
| **Partners count its lapses, but only while they hear a third, and tell it** | Chosen. A flapping link between two zones blames each end from only one side, so nobody goes out |

The worker then goes out as a [slow one](slow-machines.md) does, which already hands tenants over and turns homes, the balancer and the proxy away. Two things differ. It is no spare standby, since each flap would cost every tenant two repairs.
And the cap of a tenth of the fleet doesn't hold, but only for the one zone in which most flap: lapses all over the fleet are likelier to be overload.

## Known limits

- The status takes up to three single names for zones. Three hosts in one zone therefore pass, under their own names.
- While one zone is down, the status looks for only half a second for tenants that had all their members there.
- A flapping zone in a cluster of two isn't noticed, since there is no third to compare with. With `--balance=false` its workers stop standing by, but aren't taken out of service.
