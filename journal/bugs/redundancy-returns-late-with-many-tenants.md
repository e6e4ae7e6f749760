# With 24,000 open tenants, `redundant` takes over 30 s to return

Status: fixed
Area: replication
Severity: minor

**Found** by an independent tester (a model). With 24,000 open tenants on six cores it took 40 to 47 s, where 30 s are stated. On three cores, 4,008 were still being repaired 30 s after one of three workers had restarted under writes.

**Cause** Each tenant needs its own repair, and [repairs give way to requests](../../docs/internals/admission.md#background-work). While clients felt them, a worker started four every 25 ms, however many waited. At that rate, 12,000 take 75 s.

**Fix** The window is kept wide enough to empty the queue within 20 s of its start, up to its ceiling of 32. The same run was then redundant after 18 s.

**Cost** A worker with over 3,200 tenants to repair or take over gives way less, so its commits wait longer meanwhile. That wasn't measured. The ceiling allows about 38,000 for each worker in 30 s, and an overloaded worker still runs only four at a time.

**Test** `TestABacklogOfRepairsGivesWayOnlyAsFarAsItEndsInTime`.
