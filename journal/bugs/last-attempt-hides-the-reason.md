# A request's last attempt hid why it had been refused

Status: fixed
Area: operations
Severity: minor

**Found** by a developer (a model), who looped the end-to-end tests on loaded cores, with random delays in fsyncs.

**How it showed** A tenant waited for `accept-loss`, and said so to each attempt for 9 s. The last attempt began with 170 ms left, and ran out of them.
The client got "no writer could take the request in time: context deadline exceeded", and `TestABucketThatIsSharedOrLacksAHeadLosesNothing` failed. The status and the code were right.

**Cause** A trip reported the reason of its latest refusal, however little time that attempt had had.

**Fix** An attempt that begins in the request's last second doesn't replace an earlier reason. One that had longer still does, since its hanging is news.

**Cost** The reason may be from a second before the end.

**Test** `TestAnAttemptWithLittleTimeDoesNotHideTheReason`.
