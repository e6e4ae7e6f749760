# A stamped key ran again, a day after it had run without its stamp

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), by reading. A developer (a model) showed it on a build with faults, whose clocks it moved on by 30 hours.

**How it showed.** A write's first send has a key and a stamp, and never arrives. The second has the key alone, and runs. A day later the first is repeated, and runs too, though a stamped key is said never to apply twice.

**Cause.** Each class of key had its own horizon. To forget a plain receipt raised only that of plain keys, so a tenant with no other stamped keys still took the old stamp.

**Fix.** The horizon of plain keys also refuses stamped ones, with a lead of 20 hours and 50 minutes. The lead is for a client whose clock is ahead of the worker that stamped the plain send: without it, one millisecond would do.
It is the most that still leaves a new stamp its 10 minutes when the agreed time is 3 hours wrong. No format changed.

**Cost.** A client whose clock is over 3 hours slow may get `KEY_EXPIRED` from a tenant that has only had plain keys, as it already could from others. Paddock's clients then correct their clocks.

**What no writer can know** is the stamp of a send that it never got. One that is later than the send that ran by more than that lead, or at all if both had stamps, may run once the receipt is gone. So docs/reference/api.md asks for one stamp on every send.

**Test.** `TestAStampedKeyNeverRunsAgainAfterASendWithoutItsStamp`.
