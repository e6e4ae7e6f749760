# A failover leaves one of Eloquent's migrations half done

Status: fixed
Area: clients
Severity: wrong

**Found** by a review of the manual (a model), which only warned of it. Its next run then meets what the first has left.

**Cause.** Eloquent gives SQLite's migrations no transaction.

**Fix.** The manual's connection gives each one. Eloquent records a migration after its commit, so an outage of over 15 s just then still has it run again. `TestUseTenantGuardsTransactionsMigrationsAndLocalFiles` shows it.
