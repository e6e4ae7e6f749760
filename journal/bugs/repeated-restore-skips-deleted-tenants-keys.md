# A restore that was run again after the keys' volume was mounted never copied deleted tenants' keys

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it in release 0.6.0.

**Symptom.** The second run succeeded. Once the old keys' place was deleted, as the manual says, no deleted tenant's tag could be read.

**Cause.** An empty folder passed for a place with no keys, and the share that copies all keys was then done for good.

**The fix.** That share is done only if the place had its owner's mark before and after the listing. `--without .key.all` gives up a place that is lost.

**The test** is `TestARestoreWaitsForTheKeysPlaceAndFindsForksWithoutTheirNotes`, with `TestARestoreCanGiveUpTheKeysPlace`.
