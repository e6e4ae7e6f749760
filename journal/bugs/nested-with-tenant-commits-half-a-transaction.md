# A nested `with_tenant` gives away its caller's open transaction

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). Another thread took the connection, and the transaction's second row committed alone.

**Cause.** The manual's `with_tenant` released the connection at the end of every call.

**Fix.** Only the call that found its thread with no connection releases it, and one that is still in a transaction is dropped. PHP's `useTenant` would have dropped an open transaction too, and now refuses. `TestWithTenantBearsNestingThreadsForksAndAnyName` and `TestUseTenantGuardsTransactionsMigrationsAndLocalFiles` show it.
