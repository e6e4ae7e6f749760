# An upgraded spare store that is killed as its group is added takes its peers for lost

Status: fixed
Area: storage
Severity: outage

Found by an independent tester (a model), who tried [the fix for such stores](upgraded-spare-store-accuses-peers.md), in 4 of 5 aimed runs and none of 12 others. No release has it.

**Promise** A store that restarts catches up, and a new group takes its share.

**How it showed** A store that had yet to be added was started on 0.2.0, upgraded, and killed just as it got the map. The status then said that its two peers had come back without their data.
After one of those restarted, the group's tenants were refused until `accept-loss --stores`. Nothing was lost.

**Cause** The store had saved the storage's identity, but no roster yet, for which it must hear from both peers. At its next start it no longer passed for spare, and so presumed that its peers' directories had no ids either (S4).

**The fix** A directory with no id that is spare saves an empty roster at its start, before it can get the identity. From then on it is as a new directory is.

**Cost** One fsync, once.

**Test** `TestASpareStoreOfAnEarlierReleaseThatDiesAsItIsAddedTakesNoPeerForLost`, which failed before the fix. On real processes, with a peer down so that no roster is saved, it showed before the fix and not after.

**Not covered** These were read, and not run.

- A store that gets the identity while it still runs 0.2.0, and is upgraded before its two peers have a roster, can't tell that it was spare. `accept-loss --stores` then loses nothing.
- A spare store that is upgraded, goes back to 0.2.0 and gets its data there keeps the empty roster. If both its peers have lost their directories when it is upgraded again, it doesn't notice, just as 0.2.0 doesn't.
