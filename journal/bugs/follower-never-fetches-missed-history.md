# A continuous backup never fetches history that was briefly out of reach

Status: fixed
Area: backups
Severity: loss

**Found** by a reviewer (a model), from a lead. If an older file of a tenant was only on a store that was down, the follower copied the rest and logged an error. It tried again only at the tenant's next checkpoint, or its own restart.
So for a cold tenant the backup lacked that part of the history indefinitely. The latest content was whole.

**Fix.** The follower tries again every 30 s, among the fetches that can wait. `TestAFollowerFetchesHistoryThatWasOutOfReach` shows it.
