# Cursors that come to a large row take their writer far past `--memory`

Status: fixed
Area: overload
Severity: outage

Found by an independent tester (a model). It needs no fault, and no limit is changed.

**Promise** "From 512 MB up, a worker keeps its resident memory within `--memory`", and the pool `streams` holds "cursors being read" (docs/internals/admission.md).

**Steps**

1. Start workers with `--memory 512MiB`. Give one of them four tenants, each with 8,000 rows of 1 kB and then a blob of 15 MB.
2. Open 40 cursors on those tables at once, and read each at 2.5 MB a second.

Over 30 are let in, and the worker goes from 200 MiB to 1,300 or 1,500. Every run. With that size as its container's limit it would be killed, and so might its successor when the clients try again. No container was tried.

**Control** Without the large row it stays within its memory. So it does with the large row first: 20 cursors were served in turn, the rest got 429, and the peak was 394 MiB.

**Cause** `keepCursor` (internal/worker/engine/memory.go) admits a cursor by the size of its first part. For each later one it calls `Force`, which has no bound, and then releases the claim on `statements` under which the part was made.
So all that were admitted as small can hold twice `result_bytes` each, for as long as their clients take. Parts of 1 MiB, after a slow proof of the lease, grow in the same way: 54 such cursors did no harm.

**Fix** A later part may overdraw `streams` up to four times its size (`Claim.Stretch`), for which the pages give way. Past that its cursor ends with `OVERLOADED`.
A cursor that needs under 4 MiB is never ended, and the first to overdraw the pool may have any size. The same steps now peak at 428 to 448 MiB.

| Option | Why not |
|---|---|
| A part with no room keeps its claim on `statements`, and further cursors wait | Built first. It kept the memory, but [stalled neighbours](slow-cursors-stall-neighbours.md), and cursors [waited for each other](cursors-wait-for-each-other.md) |
| Wait for room in `streams` | The row is in memory meanwhile, under no claim or under that on `statements` |
| Send the part to the spool | SQLite holds the row until the next step, and the next may be as large |

**Cost** When many slow cursors come to large rows at once, those past the bound fail midway, and must be started again. While the pool is overdrawn, new transactions and cursors may get 429, as before.

**Test** `TestSlowCursorsOfLargeRowsAreBoundedAndHoldUpNobody`.

**Checked** by an independent checker (a model). The finder's case was right to reject the first fix, under which a cursor was silent for 40 s. Unchanged, it passes with this one. It doesn't check that cursors end whole.
