# With `result_bytes` raised, one answer took a worker to twice its `--memory`

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), with one query for 500 MB on a worker of 512 MiB.

**Cause** An answer is built whole, and only `result_bytes` bounded it. One claim at a time may pass its pool.

**Fix** A raised `result_bytes` counts only up to a statement's memory, as `memory_bytes` does: a quarter of `--memory`, and at least 128 MB. A larger answer gets `RESPONSE_TOO_LARGE`, and needs a cursor or a larger worker.
A single value whose JSON is larger must be read in parts, with `substr`. The tester's worker now peaks at 346 MiB.

**Test** `TestARaisedResultLimitCountsOnlyAsFarAsTheWorkersMemory`.
