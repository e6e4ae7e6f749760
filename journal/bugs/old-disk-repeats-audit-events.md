# A worker with an old disk put events in the audit log twice

Status: fixed
Area: access
Severity: minor

**Found by** an independent tester (a model), with `paddock verify --follow`.

**How it showed.** Three calls appeared twice each, with the same times, after their worker came back with a copy of its disk from just after them.

**Cause.** A file that is stored again keeps its name. But events that were not yet in a file when the disk was copied went into a new one.

**Fix.** A reader takes events for one if they differ only in how many later calls they count. Those of earlier releases have no request id to go by, and are left as they are.

**Test.** `TestAnOldDiskRepeatsNoEvent` in `worker/front/audit`.
