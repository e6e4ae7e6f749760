# A few slow cursors of large rows hold up other tenants' large requests

Status: fixed
Area: overload
Severity: outage

Found by an independent tester (a model), reading [the fix that bounds a cursor's later parts](cursors-pass-memory.md). It came with that fix, whose entry names it as a cost. It needs no fault, and no limit is changed.

**Promise** Tenants share the pools so that "any number leave room for a smaller claim", and "every request within the limits gets its turn" (docs/internals/admission.md).

**Steps** Give three tenants on a worker of 1 GiB small rows, and then three of 10 MB. Open four cursors on each, and read the large rows at 200 kB a second.
A fourth tenant's write of 8 MB has no answer after 30 s. A request of 4 MB and an answer of 10 MB waited 57 s, until the readers left. Those of 1 MB didn't wait, nor did that write beside six cursors of one tenant.

**Control** If the cursors are read quickly, it takes under a second. So it did before the fix, with the worker at 690 MiB.

**Cause** `keepCursor` (internal/worker/engine/memory.go) leaves a part that finds no room in `streams` under its claim on `statements`, for as long as its client takes.
One of those is the pool's only claim outside the rule, and the waiting cursors are older than the neighbour's request.

**Fix** Every part leaves `statements` before it is sent, as it did before. [The first bug's entry](cursors-pass-memory.md) has what bounds the parts now, and its cost. The neighbour's write takes under a second.

**Test** `TestSlowCursorsOfLargeRowsAreBoundedAndHoldUpNobody`.
