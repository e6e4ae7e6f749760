# One damaged key's record stopped every rotation for good

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it in release 0.6.0.

**Symptom.** Other groups' keys stayed under the earlier master key, and the status named no cause. A shred and a first `backup run --keys` failed on the record too.

**Cause.** Each listing of keys ended at the first record that it couldn't parse.

**The fix.** A listing yields such a record as damaged. The rotation moves all others and names it, a shred replaces it, even if its checksum in a bucket is wrong, and the keys' backup keeps its own copy and reports that. Until the shred no rotation ends and no master key is free, since the record may need any. A record that is marked as shredded but has a wrapped key is damaged too.

**The test** is `TestADamagedRecordIsNamedAndStopsNoOtherKey`, with `TestThePlaceTellsOfAKeyThatIsDamagedInTheClusterOrHasGoneBack`.
