# A backup left out a live tenant whose delete had reached one store

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), with a purge that was cut off. The tenant went on serving, and the snapshot lacked it.

**Cause** The listing hid a name for a tombstone that wasn't settled.

**Fix** Listings show tombstones, and [settle what they report](listing-usage-falls.md). The delete, whose outcome was unknown, then either holds or doesn't, for the backup and the cluster alike.

**Test** `TestAListingShowsNoHeadThatAClaimHasMissed`.
