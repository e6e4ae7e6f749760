# In a forked worker, the manual's `with_tenant` raises after each commit

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). A job was tried three times, and booked three times.

**Cause.** It kept its own map of pools, which Active Record discards at a fork.

**Fix.** It asks Active Record for the pool each time. `TestWithTenantBearsNestingThreadsForksAndAnyName` shows it.
