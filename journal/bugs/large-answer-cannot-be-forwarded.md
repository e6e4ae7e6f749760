# An answer within `result_bytes` but over 256 MiB gets 504 through any worker but the writer

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**The promise.** "Every worker serves the whole API, for every tenant." "A client that never retries sees no error on a one-request transaction, unless its own worker failed."

**How it showed.** `result_bytes` has no highest value, and is set to 300 MiB. A SELECT of 270 MB gets its rows from the writer in 2 s. Through another worker it is run again and again, and after about 10 s gets 504 `OUTCOME_UNKNOWN`: "the reply from worker-0 is over the limit of 268435456 bytes". 3 runs of 3. Seen once through the proxy too, which learns of the writer only from a success.

**Cause.** Replies between workers are limited to `peer.MaxBody`, and nothing ties `result_bytes` to that. The router takes the error for a lost answer, and resends.

**Of the same kind.** By reading: a cursor that doesn't stream (`readStream`, internal/worker/front/router/forward.go). A write with such an answer commits, and then gets `ANSWER_LOST` or 504.

**Fix.** Replies have a limit of their own, 2 GiB, which the highest `memory_bytes` keeps every answer under. A highest `result_bytes` was rejected: it also bounds stored rows,
and backups hold limits that a restore must be able to set. The forwarding worker needs memory for twice such an answer.

**Test.** `TestAnAnswerMayBeLargerThanAnyRequest` in `worker/front/router`, under the tag `long`.
