# After an interrupted backup, the next snapshot had tenants twice

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model), who was trying to break the new backups. A purged tenant came back in a restore. No release had it.

**Cause** A run's progress is its own parts and then the rest of the base, and a name may be in both. The rewritten cursor no longer skipped repeats, and took them for names that the listing lacks. The property test missed it: it needs a new part that ends inside an old one, on a later page.

**Fix** The cursor drops any name that isn't after the last.

**Test** `TestARunAfterAnInterruptedOneHasEachTenantOnce`. The tester judged the rewritten property test stricter about content and weaker about interruptions than the one before. `TestRunsThatAreOftenInterruptedLeaveWholeSnapshots` has the earlier sizes, and both again assert that an interrupted run adds no snapshot, and that a prune leaves exactly the latest.
