# A change of a tenant's limits lost the transactions whose `COMMIT` was under way

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** An operator raised `database_bytes` while a `COMMIT` waited for the write turn. It got `STREAM_EXPIRED`. Nothing was applied.

**Cause.** A request whose limits had changed was refused at its append, so that it would be sent again. That refusal ends its stream, so the resend found no transaction.

**Fix.** A request of a stream that the writer holds takes the limits anew when its wait ends, and its append no longer compares them. So a lowered limit still refuses a `COMMIT` that waited, and names itself. A request with no such stream is sent again as before, which loses nothing.

The cost is that a limit which is lowered while such a request is already running holds only from the stream's next request.

**Test.** `TestAChangeOfLimitsJudgesACommitThatWaits`.
