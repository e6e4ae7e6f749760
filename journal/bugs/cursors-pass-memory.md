# Cursors that come to a large row take their writer far past `--memory`

Status: fixed

Found by an independent tester (a model). It needs no fault, and no limit is changed.

**Promise** "From 512 MB up, a worker keeps its resident memory within `--memory`", and the pool `streams` holds "cursors being read" (docs/admission.md).

**Steps**

1. Start workers with `--memory 512MiB`. Give one of them four tenants, each with 8,000 rows of 1 kB and then a blob of 15 MB.
2. Open 40 cursors on those tables at once, and read each at 2.5 MB a second.

Over 30 are let in, and the worker goes from 200 MiB to 1,300 or 1,500. Every run. With that size as its container's limit it would be killed, and so might its successor when the clients try again. No container was tried.

**Control** Without the large row it stays within its memory. So it does with the large row first: 20 cursors were served in turn, the rest got 429, and the peak was 394 MiB.

**Cause** `keepCursor` (internal/worker/engine/memory.go) admits a cursor by the size of its first part. For each later one it calls `Force`, which has no bound, and then releases the claim on `statements` under which the part was made.
So all that were admitted as small can hold twice `result_bytes` each, for as long as their clients take. Parts of 1 MiB, after a slow proof of the lease, grow in the same way: 54 such cursors did no harm.

**Fix** A later part takes only the room that `streams` has. Without any it stays under its claim on `statements` until its client has it, so further cursors wait before they read their large rows.
The buffer that such a row grew is counted until it is dropped. A cursor that has room in `streams` makes its later parts in that, and so doesn't wait behind the others.

The same steps now peak at 437 MiB, in one run. Only two or three of the large rows travel at a time, so it takes 170 s. One cursor of 35 ended with `OVERLOADED`, after the pool's 2 minutes.
The first script gave up on a cursor that was silent for 40 s, and so rejected this fix. That run had 200 s.

| Option | Why not |
|---|---|
| Wait for room in `streams` alone | With that pool full, cursors of small rows would fail midway once their parts grow to 1 MiB |
| Send the part to the spool | SQLite holds the row until the next step, and the next may be as large |

**Cost** Slow cursors of large rows wait for each other. While `streams` is full they hold part of `statements`, so another large statement may wait for them too.

**Test** `TestCursorsThatComeToALargeRowTakeTurnsAtTheMemory`.
