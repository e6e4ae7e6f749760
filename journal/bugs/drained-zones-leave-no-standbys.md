# With two zones drained, the manual's steps never ended, and the status gave wrong advice

Status: fixed
Area: operations
Severity: minor

**Found by** an independent tester (a model), in a check of [the fix that made drained zones count](failover-keeps-standby-in-own-zone.md).

**How it showed.** To shrink to one zone of three hosts, the operator drained the other two zones, and waited for a redundant status before `node remove`, as the manual said.
No tenant had a standby, so that never came, and the status only said to start another worker.

**Fix.** The status names the drained workers, and says to undrain or remove them. The manual says to remove one zone before draining the next.

**Cost.** Until then commits still wait for storage, and fail without it. We didn't let a drain lift the bound: it is also the first step of maintenance, which is no consent to commits on one zone's disks.

**A second mistake,** which the tester suspected. Draining workers of the writer's own zone counted too, and could make the other zones seem too small to bear its standbys.
With six of nine draining, beside two zones of one worker that were down, the writer took standbys in its own zone. `placement.TooNear` now takes the stricter of the bounds with and without draining workers.

**Tests.** `TestStatus` and `TestDrainingWorkersOfTheWritersZoneDoNotLiftItsBound`.
