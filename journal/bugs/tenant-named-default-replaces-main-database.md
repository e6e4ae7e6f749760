# A request for a tenant called `default` sends the application's own writes to that tenant

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). After one such request, all that ran outside `with_tenant` used the tenant.

**Cause.** The manual's `with_tenant` took the bare name for a shard, and `:default` is Active Record's own.

**Fix.** The shard's name has a prefix. `TestWithTenantBearsNestingThreadsForksAndAnyName` shows it.
