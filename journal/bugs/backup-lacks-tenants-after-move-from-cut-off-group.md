# A backup succeeds without tenants whose slots have just moved

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Slots moved from one later group of stores to another, and the old group's link stalled just as they had opened.
Tenants were created in those slots. A backup then exited with 0, and had 255 of 266 tenants.

**Cause.** It is that of [the query which missed commits](query-misses-commits-just-after-slots-move.md). The backup's call for changes had one worker read the map, but its listing went to another.

**Fix.** The stores' client proves its map before every listing (M11), whoever asks. It asks the first group itself, so the old group's link doesn't matter.
`TestNoListingBelievesAGroupThatHasYetToHearThatItsSlotsHaveOpened` shows it.
