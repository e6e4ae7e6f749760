# Eloquent runs a failed transaction's `afterCommit` work, in the next tenant

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). One tenant got a receipt for another's payment, which had never committed.

**Cause.** After a failed `COMMIT`, Eloquent keeps the callbacks under the connection's name, which all tenants share.

**Fix.** The manual's connection rolls back through Eloquent, which drops them. `TestUseTenantGuardsTransactionsMigrationsAndLocalFiles` shows it.
