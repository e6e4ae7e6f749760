# An accepted loss brought back a bad migration, as the amended one

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** Soon after a rollback and an amendment, a tenant's workers lost their disks. After `accept-loss` it had the bad version's rows, counted the migration, and took writes.

**Cause.** Its last checkpoint was from just before the rollback, and didn't say which version it had taken.

**Fix.** It [now does](../versions.md), so the tenant is held as `outdated`, and the status gives the txid to restore it to. A checkpoint after each restore would only have narrowed the gap.

**Test.** `TestEveryCopyOfAVersionThatWasRolledBackIsHeld`, for the rule. This path has no code of its own, and the tester's script passes.
