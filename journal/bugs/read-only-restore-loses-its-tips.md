# A restore from a read-only place could never end, once the follower had dropped its tips

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model). The new workers were restarted after 42 s, and the tenants that weren't copied got 503 for good.

**Cause** Without a hold, the restore needed tips that the follower deletes after 32 s.

**Fix** If the place takes no hold, the new cluster's record carries a compressed copy of the snapshot until all is copied. Demanding `--snapshot` was rejected, since that would lose up to an hour.

**Test** `TestACutThatThePlaceDoesntHoldOutlastsItsTips`.
