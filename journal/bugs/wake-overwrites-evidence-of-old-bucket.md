# A wake wrote its head on an old copy of the bucket before it looked

Status: fixed
Area: storage
Severity: loss

An independent reviewer (a model) found it by reading. Release 0.5.0 has it. It was shown on the guard alone, and not on the real program.

**Cause.** On S3, a cold tenant wakes with one conditional write, `Reopen`. Every other write of a head first has storage show its newest mark. This one did so only afterwards.
So a worker that was about to refuse an old copy first gave it a head, of the very version that the tenant's real writer had reached. If that head was all that its writer had to go by, and the first worker then stayed off, the copy passed.

**Our wrong guess** was that the wake could overwrite the mark that it is itself checked against. On S3 that mark is always a worker's enrolment, which no wake writes. So the waking worker always did refuse, and a loss also needed that worker to go for good.

**Fix.** All writes of heads take the same way. That costs a wake on S3 one more read, which wakes at the same moment share.

**Test.** `TestAWakeOnACopyDoesNotWriteTheHeadThatWouldExposeIt` fails without the fix.
