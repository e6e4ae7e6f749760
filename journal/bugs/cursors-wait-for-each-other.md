# A tenant's cursors wait for each other for two minutes, and its reads are refused

Status: fixed
Area: overload
Severity: outage

Found by an independent tester (a model), reading [the fix that bounds a cursor's later parts](cursors-pass-memory.md). It came with that fix. It needs no fault, and no limit is changed.

**Promise** "One claim at a time may be larger, so that every request within the limits gets its turn" (docs/internals/admission.md). A tenant may have 256 cursors that wait for their clients, beside its 16 reads (docs/applications/sql.md).

**Steps** Give a tenant on a worker of 1 GiB 8,000 rows of 1 kB, and then ten of 2 MB. Open 40 cursors on that table, and read each at 5 MB a second.
None ends within a minute, and the tenant's other reads get 429 after 9 s. Every run, and so at 4 GiB with rows of 5 MB.
At 512 MiB, 20 cursors that came to a row of 15 MB stood still for two minutes, and then 12 ended with `OVERLOADED`.

**Control** The same cursors spread over four tenants all end. Before the fix those of one tenant ended in 15 s, with the worker at 575 MiB.

**Cause** A cursor that waits in `claimMemory` (internal/worker/engine/memory.go) keeps its turn to read. One whose part stayed in `statements` has lent its turn out in `whileNotReading` (turn.go),
and needs one again before it can free that memory. Once 16 wait for memory, each side waits for the other until `memoryPatience` ends.

**Fix** No cursor holds a claim on `statements` while it waits for its client or for a turn, so none waits for another. [The first bug's entry](cursors-pass-memory.md) has what took that fix's place, and its cost.
All 40 now end whole, in two runs of two. At first only 39 did: each was also charged 1 MiB for a copy of its answer that a streaming cursor never keeps.

**Test** `TestSlowCursorsOfLargeRowsAreBoundedAndHoldUpNobody`.
