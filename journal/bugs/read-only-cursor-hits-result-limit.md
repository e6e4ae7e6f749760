# A cursor that only reads gets RESPONSE_TOO_LARGE if its batch has BEGIN, COMMIT or a PRAGMA

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A reading cursor has no size limit." "A cursor that only reads, outside a writing transaction, streams and has no limit."

**How it showed.** With `result_bytes` at 1 MiB, a `/v3/cursor` batch of `BEGIN TRANSACTION READONLY`, a SELECT of 100,000 rows and `COMMIT` returns no row. Its error says "fetch fewer rows, or use a cursor". 3 runs of 3. The SELECT alone streams all 5.8 MB. A plain `BEGIN` or a `PRAGMA` before it fails alike.

**Cause.** internal/worker/engine/rows.go streams only if the plan has no statement but queries, since the baton leads the answer.

**Fix.** The cursor foresees its baton from its remaining steps. If a BEGIN, COMMIT or ROLLBACK then does otherwise, it ends with an error and is rolled back. What remains: a query that is followed by a savepoint or by a change of a per-stream PRAGMA still has the limit.

**Test.** `TestACursorThatOnlyReadsHasNoLimit`.
