# `tenant sleep` fails the `COMMIT` of a short read-only transaction

Status: fixed
Area: transactions
Severity: refusal

An independent tester (a model) found this second path of [another bug](handover-loses-short-transaction.md), and proposed the fix. On crowded cores, 20 of about 28,000 such transactions through the proxy got `STREAM_EXPIRED`, in 1,498 sleeps.

**Cause** The writer left the answer's confirmation to the proxy, and then went to sleep before that had it. Only a move kept such waits at the writer.

**The fix** A tenant that is going to sleep keeps them too.

**Test** `TestATenantThatIsGoingToSleepDelegatesNoAnswer`.
