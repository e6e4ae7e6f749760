# After a restart of all workers, an old copy of a later group was served

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model), by reading, and then on 48 workers.

**How it showed** One worker committed to 30 tenants, and put them to sleep. Every worker was killed, the second group of stores was put back to a copy, and all were started again.
For 3 s the other workers opened those tenants from the copy, and 40 answers lacked a commit. A write would have forked the tenant.

**Cause** A worker saved only its own landmarks. At its start it also asked eight neighbours for theirs. If none of those had written since the copy, it served until a warning reached it.

**Fix** Each worker also saves the fleet's newest landmark of each group, and calls no group after a start until it has found that. They are saved with the time of day, which only orders the ones that different workers recall.
A worker that was down since before the copy still knows nothing later, until it has heard from one that wasn't.

**Tests** `TestAWorkerThatOnlyHeardOfALandmarkStillKnowsItAfterRestarts` and `TestRecalledLandmarksKeepTheirOrderAndGiveWayToNewOnes`.
