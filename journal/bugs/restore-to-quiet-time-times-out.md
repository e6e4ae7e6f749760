# A restore to a time before a quiet stretch got 504, again and again

Status: fixed
Area: storage
Severity: outage

**Found by** an independent tester (a model). No release had it.

**How it showed.** A job's `UPDATE` matched no row 864 times, and left as many checkpoints with receipts alone. With storage 30 ms away, a restore to a time before them failed three times after 9 s.

**Cause.** [Our fix for 0.4.0's misdated restores](folded-checkpoint-misdates-history.md) read on, checkpoint by checkpoint, until it met a later change. We had assumed that nearly every checkpoint has one.

**Fix.** A misdated checkpoint hides only commits of the same restore. That had one lease, and ended within 0.4.0's own limit of 10 minutes. So the search stops at another lease, or after that time.
We first thought of skipping checkpoints with equal checksums, but a tenant can change and change back.

**Test.** `TestASearchByTimeDoesNotReadAQuietStretchThrough`. It took 301 reads without the fix.
