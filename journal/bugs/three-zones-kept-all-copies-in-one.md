# A cluster of three zones kept all of a tenant's copies in one

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) read the choice of buddies against the promise that each commit is fsynced in two zones, and then tried it on three network namespaces. No release had these bugs.
No commit was lost, but the loss of the one zone would have stranded the tenants, and taken their latest commits if its disks had gone too.

| Case | Before | After |
|---|---|---|
| Zones of 3 workers. One is away, and the workers of a second stand still for 2 s | All 800 tenants had three members in the third zone, also 3 s after the pause | None had. Some committed to storage meanwhile. The longest wait was 1.8 s, and had been 2.0 s |
| Zones of 9, 2 and 2 workers, and a small one is away | 176 of 200 new tenants had three members in the large zone | None had |

A worker with fewer than eight others up in other zones filled its buddies from its own, and used those as soon as the far ones were silent. The bound on a small zone's burden also counted only workers that were up.
A worker now first looks at the whole fleet, up or down. If two other zones can bear its standbys, it has no nearer buddy. `TestAWorkerInOneOfThreeZonesHasNoBuddyThereWhateverIsDown` shows it.
The price is that commits go to storage while two zones' workers are silent, as they do with flat domains. In the first case 21% of the tenants waited over a second, against 7%.

Three smaller faults were found by reading:

- Whether two standbys share a zone was decided once for each lease. One that restarted under a new domain could be picked before the coordinator told of it, and the two then committed without the writer's disk.
  Each review now asks again: `TestStandbysThatTurnOutToShareAZoneCommitNothingWithoutTheWritersDisk`.
- With zones of 9, 1 and 1 workers, the loss of the first strands 80% of the tenants. The status said no only because it counted those tenants, so on an idle cluster it said that any zone may fail. It now asks `placement`, and names the cause.
- It also said yes while a store had told the coordinators nothing, and so might be in any zone. `TestTheStatusSaysWhetherAZoneMayFail` has both cases.

An independent reviewer (a model) found the changed row `{2, 2, 2}` of `TestBuddiesAreInOtherZonesIfThoseCanBearIt` as strict. It had required a buddy in the writer's zone, which was this bug.
