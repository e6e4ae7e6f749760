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

With two zones, standbys do go beside the writer when the other has no worker to offer. [With three they never do](bugs/three-zones-kept-all-copies-in-one.md). The alternative, a checkpoint for each commit, would have hit a cluster in one zone as soon as its first worker in a second went down. The status counts such tenants.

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

We thought that taking the workers out would be enough. Two more things had to learn of it:

- **Wakes** ask a store, and stores send no heartbeats. A worker now asks a zone's stores last while all its partners there flap.
- **Clients.** With silences of 1 s only 0.4 s apart, some requests waited 7.6 and 7.9 s, long after their tenants had moved. The proxy left a worker only after 1.25 s of silence, and its health checks got through in between.
  A client now counts lapses too. With 0.3, 0.4 and 0.6 s between silences, the longest waits went from 3.6, 7.9 and 4.3 s to 2.9, 4.5 and 3.0 s, in one run each.

## Measured

The tester's fleet, on eight cores with its generator, before (a7f178bd, with zones as flat domains) and after, in turn. The host was busy during the first pair of runs.
The zone flapped for 1 s in every 2, and 100 cold tenants woke each second from 11 s on. No acknowledged row was lost or doubled in any run that reached its audit.

| | Before | After |
|---|---|---|
| Flapping: calm p99, ms | 125, 18, 8 | 43, 19, 9 |
| Its p99 after 10 s | 228, 101, 70 | 46, 14, 10 |
| The p99 of its wakes | 2,064, 1,695, 857 | 116, 32, 25 |
| Its longest wait after 10 s, in s | 1.7, 1.4, 1.2 | 0.1 or less |
| Its longest wait of all | Cut short, 2.0, 1.9 | 3.2, 1.9, 1.9 |
| Silence: calm p99, ms | 314, 16, 8 | 46, 17, 8 |
| Its p99 from 10 to 37 s, which now includes making third copies | 54, 17, 14 | 35, 11, 8 |
| A cut link, and then a dead worker: the longest wait | Cut short, and twice 2% of tenants without end | 0.2, 0.2, 0.1 s |

In a longer run, all 1,500 sampled leases had a third copy 50 s after the zone went silent. 20 s after its return 93% spanned three zones again, and nobody had waited over 0.1 s.
With 24 workers and 14,000 open tenants on a crowded machine, flapping gave a longest wait of 4.7 s, at the second or third silence, and a p99 of 24 ms after 10 s. That is close to the bound of 5 s, and nothing larger was run.
A zone that loses a fifth of its packets gave longest waits of 2.2, 2.8 and once 4.7 s, on a crowded machine. The worst was before clients counted lapses. Such a zone [now goes out too](bugs/lossy-zone-stays-in-service.md).

## Known limits

- Paddock can't find zones that nobody names. With the default domains, a zone's loss strands tenants as before, and the status now says that it promises nothing.
- The status takes up to three single names for zones. Three hosts in one zone therefore pass, under their own names.
- While one zone is down, the status looks for only half a second for tenants that had all their members there.
- A flapping zone in a cluster of two isn't noticed, since there is no third to compare with. With `--balance=false` its workers stop standing by, but aren't taken out of service.

## What a second tester tried

An independent tester (a model) used 9 to 13 workers on a crowded host, and found [copies that gathered in one zone](bugs/three-zones-kept-all-copies-in-one.md). No run lost or doubled a row. These held, in one run each:

- Relabelling all 15 nodes under load, one at a time, held nobody for over 0.1 s. The status said no until the last, and a zone that was lost right after its yes cost 2.1 s.
- A plan of 0.3.0 came out the same when planned again, and its stores and coordinators stayed when the list was reversed and given zones.
- A writer was killed after eight commits of 12 MB, with its standbys' zones parted and one behind a thin link. The longest wait was 0.2 s. How much the relay carried wasn't counted.
- With all nodes on one core, and asked for 6,000 requests a second, none was said to flap. The p99 reached only 150 ms, so that was a mild overload.
- On a local S3 server, 1,000 tenants had a third copy 50 s after a zone was killed, and spanned three zones 12 s after its return. No swap held anyone for over 0.1 s.
  The failover itself took 2.9 s in one run, but 23 s in another, while the host had six runnable threads for each core.

The writes that wait 5 s and more in a silent zone under `paddock verify` wait for their tenant's write turn, by the writers' logs, and in those runs no read waited over 2 s.
That fits an interactive transaction whose client was talking to the silent zone, which [keeps the turn for 5 s](bugs/abandoned-transactions-refuse-writes.md). The longest in 15 faults was 5.3 s.

**The changed tests** are as strict as before. The list "a,c,d" now moves only one store, and "a,d,e" still shows the refusal.
The balancer's tests keep their assertions, and their fake giver moves as many tenants for an order as `Shed` does. Its 250 moves a round are an assumption, which slow storage may not meet.
