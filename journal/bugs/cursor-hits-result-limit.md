# A reading cursor gets `RESPONSE_TOO_LARGE` though each row fits, and more often while standbys are slow

Status: fixed
Area: sql
Severity: refusal

Found by an independent tester (a model). Nothing is lost.

**Promise** "A cursor that only reads, outside a writing transaction, streams and has no limit" (docs/applications/sql.md).

**Steps** Set `result_bytes` to 1 MiB.

1. With no fault, read a row of 100 kB and then one of 1,000 kB by a cursor. It gives no row, and `RESPONSE_TOO_LARGE`, which advises a cursor.
2. Read 40 rows of 100 kB, but for every fifth, of 800 kB. That works. Pause both standbys for 150 ms at a time, and it fails after 5 to 25 rows. Three runs of three.

So the same query on the same data works or fails by the cluster's latency, with an error that no client retries. At the default limit it would take a row within 1 MiB of 32 MiB.
A cursor of 20,000 queries that find no row fails too.

**Control** The two rows of step 1 come in the other order.

**Cause** `Row` (internal/worker/engine/rows.go) adds the new row to what is still unsent, and checks the limit before it asks whether that could leave. Up to 128 KiB was unsent before 2e9ad2e,
and since then up to 1 MiB or half the limit, after a slow proof. Only a row ever sends a part, so steps without rows add up.

**Fix** What is unsent leaves first, if the next row mightn't fit beside it, or if it is half the limit when a step begins. A part can now leave just before the `BEGIN` or `COMMIT` that decides its baton, so `earlyBaton` counts that step as still to come.

It doesn't leave before every large row. A cursor that begins with one would then be admitted as small, and could no longer be refused whole. A single row over the limit still fails.

**Cost** Two comparisons for each row.

**Test** `TestACursorSendsWhatItHasBeforeThatPassesTheLimit`.
