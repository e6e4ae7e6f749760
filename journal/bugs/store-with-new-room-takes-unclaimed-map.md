# A full store that gets room during a publish takes a map that it should refuse

Status: fixed
Area: storage
Severity: loss

Found by an independent tester (a model), by reading [the fix for a full store](full-store-stalls-move.md). That fix caused it, and no release has it.

**Promise** No acknowledged commit is lost, beyond those since the copy to which the first group was put back (M4).

**How it showed** Only in a test of the store's core, whose disk was full at one look and had room at the next. The store took and forwarded a publish whose claim it had never granted.
On real processes that needs [a late map](late-map-brings-back-lost-history.md) as well, and both looks fall within microseconds. Nobody has run that.

**Cause** `begin` left M4 out if the store was full, and counted on `apply` to refuse the call for that reason. But `apply` looked at the disk again.

**The fix** A publish that M4 doesn't allow never reaches `apply`. Whether the store is full decides only how it is refused. Nothing else in the core looks twice.

**Cost** None.

**Test** `TestAStoreThatGetsRoomDuringAPublishTakesNoneWithoutItsClaim`, which failed before the fix.
