# A query misses commits and new tenants just after their slots have moved

Status: fixed
Area: storage
Severity: wrong

**Found** by an independent tester (a model). A weight was changed while the link between two groups of stores was slow. A client wrote to a tenant whose slot had just moved, and created another.
A query at another worker then gave the first one's old content, left the second out, and ended well.

**Cause.** The new group serves a slot once the first group's map opens it, and the old group hears of that later. A seal refuses point reads, but not listings, so that those can end during a move.
A worker with the earlier map was therefore refused by nobody. Listings of leases, reminders and files had the same gap.

**Fix.** Every listing first proves that its slots are still with the groups that it is about to ask (M11). [The design](../listings-during-moves.md) has the options and the cost.
The model's `listing/off/M11` and `TestNoListingBelievesAGroupThatHasYetToHearThatItsSlotsHaveOpened` show it.
