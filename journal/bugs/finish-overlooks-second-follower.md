# With continuous backups to two places, `upgrade finish` overlooked one on the earlier release

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model). The command succeeded whenever the upgraded follower had reported last, and the other then exited.

**Cause** Each part had one mark, whatever its place.

**Fix** It has one for each place. The command looks at all that count or have reported within 15 s. See [the decision](../backup-keeps-what-it-had.md) for which count.

**Test** `TestPlacesThatAreFollowedSideBySideDontSpeakForEachOther`.
