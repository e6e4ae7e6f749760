# A prune by release 0.5.0 deleted a snapshot that a legal hold keeps

Status: fixed
Area: operations
Severity: loss

An independent tester (a model) found it with the real program of 0.5.0. No release has legal holds.

**Symptom.** A tenant was under a legal hold, and `paddock backup prune` refused with `KEPT`. The same command of 0.5.0, as on a backup's host that nobody had upgraded, deleted the held snapshot and said nothing of the hold.

**Cause.** A prune needs no cluster, so it never learns the level. Only a snapshot's format stops an earlier release, and that was raised only if the snapshot had deleted tenants to keep.

**The fix.** From level 4, every snapshot and tip has format 4. Release 0.5.0 already refused to export, check or restore those, so it loses nothing else.

**The test** is `TestNoEarlierReleaseCanPruneAPlaceOfTheFourthLevel`, which failed before.
