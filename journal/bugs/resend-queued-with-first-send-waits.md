# A resent `BEGIN` that is queued with its first send waits 5 s for it

Status: fixed
Area: transactions
Severity: refusal

**Found** by reading, as the remainder of [an earlier bug](resend-ends-its-own-transaction.md).

**Cause.** A resend looks for the stream that its key has opened. If the first send was still queued or running there was none, so the resend queued for the write turn, behind a transaction whose client would never speak.

**Fix.** Requests that may begin a transaction take turns by key, so the resend looks only once the first send has ended. That costs each an entry in a map.
`TestAResendThatIsQueuedWithItsFirstSendGetsItsAnswer` shows it.
