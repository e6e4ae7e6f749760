# A cancelled request runs again if its writer fails before it has answered

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) saw it by reading, beside [another bug](cancelled-write-commits.md). On the real program, the cancel listed an `INSERT`, its writer was killed, and the `INSERT` then got 200 and committed.

**Cause** A cancel answered while it was only in the writer's memory. If the writer died or was cut off before its refusal had left, whoever had forwarded the request sent it to the next writer. An interactive transaction is lost with its writer, so it wasn't affected.

**The fix** A cancelled write already leaves a receipt. The cancel now waits until the request has appended that, and until it has committed. If that fails or takes over 5 s, the cancel gets `OUTCOME_UNKNOWN`.
A request without the write turn has no receipt, so it may still run again.

**Cost** A cancel of a write takes one commit longer.

**Wrong guesses** We first thought that the cancel must append a record of its own, without the write turn, and put it off as a change of format.
Our first test paused both standbys and expected a refusal. The cancel succeeded after 0.9 s, rightly, since the writer had gone on without them.

**Test** `TestACancelOutlastsItsWriter` kills the writer as soon as the cancel has answered, and sends the write again.
