# One damaged head stops the whole prune, and damaged waivers stop a name's purges

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model). One flipped bit in a tombstone failed every prune. One in `heads/.waivers.NAME` also failed that name's purges and the deletion of its tags. No release had this.

**Cause.** The calls that read and write a name's fate took an unreadable head for an outage.

**Fix.** An unreadable head accounts for no tenant, and unreadable waivers give up nothing. So the calls go on, the backup keeps only what is in doubt, and the status names the head. Deleting the waivers' object lets that name have waivers again.

**Test.** `TestADamagedHeadStopsNoPurgePruneOrListingThatCanDoWithoutIt`.
