# On a slow disk, a resend waits while other answers are erased

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), who tried [the fix that keeps answers on the disk](held-answers-refuse-transactions.md). It is a regression of that fix. Nothing is lost, and the answer is right.

**How it shows** A worker keeps enough large answers for resends that they go to its disk, and each call that writes to that disk takes 50 ms. One tenant with 8 answers of 600 kB goes to sleep.
A neighbour's resend then takes 15 s, while its writes take under 0.1 s. Before the fix the resend took 0.4 s. Under steady load resends took up to 26 s, and the status said that all was well.

**The promise** Under one fault and no overload, SQL is answered within 10 s.

**Cause** `shelf.get` in internal/worker/engine/shelf.go waits for the shelf's one mutex, with no deadline. Each answer that ends starts a goroutine that holds that mutex while it erases, with one call for each 16 KiB. Any number of those can be ahead.

The tester also read that a stream stayed locked while its answer was written, so that its next request waited for up to 64 calls.

**Fix** Writing and erasing still queue on that mutex, but no request takes it. A read shares a second lock, which a change holds for one call at a time, so the read passes the queue.
At its deadline a resend is refused with `OVERLOADED`, and the answer stays for the next one. An answer is written with its stream unlocked, and is erased again if the stream has gone on meanwhile.

**Cost** While the disk is too slow to keep up, new answers stay in memory, as they do when it is full.

**Tests** `TestAResendPassesTheAnswersThatWaitToBeErased`, `TestAResendThatTheDiskKeepsPastItsDeadlineIsRefusedAndMayBeSentAgain` and `TestAStreamGoesOnWhileItsAnswerIsWrittenToTheDisk` in `engine`.
On real processes the tester's resend took 0.5 s, against 15.3 s before. Under the steady load the slowest took 5.7 s, and the slowest first attempt 5.8 s.
In a dump of the goroutines, with only the file of answers slowed, the waiting requests were in the front's spool for large answers, and none at the shelf.
