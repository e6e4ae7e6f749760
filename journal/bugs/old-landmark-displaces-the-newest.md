# An old landmark could still displace the newest

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model), among the neighbours of [an earlier bug](settled-head-hides-an-old-group.md). The first way was found by reading, and the second shown in a package test. One try on five workers did not show it.

**How it showed** Calls were held to a landmark that an old copy of storage had, so that copy passed.

| Cause | Fix |
|---|---|
| A worker told settling from publishing by a cache of its reads. A failed read of the same name replaced the entry, and so did about one in 16,000 reads of other names, once the cache was full | Whoever settles a head says so, with `storage.Settle`. The cache is gone |
| A worker dated a rumour from when it took the call. After a pause of 30 s, it thus made every landmark that had waited for it 30 s younger, and spread that | The caller dates its rumours by the other worker's clock, which it has from the last reply. A date can now only be too early |

**Tests** `TestSettlingAnOldHeadLeavesTheLandmarksAlone` and `TestARumourThatWaitedOnItsWayDisplacesNoLaterLandmark`.
