# One of Eloquent's migrations fails if it turns foreign keys off and empties a table

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model). A setting in our own test had hidden it. No release had this.

**Cause.** The manual's connection had begun to give each migration a transaction, inside which that PRAGMA has no effect.

**Fix.** The migration commits before that PRAGMA, or a `VACUUM`, and goes on in a new transaction. So a failure leaves what came before the PRAGMA. `TestEloquent` and `TestUseTenantGuardsTransactionsMigrationsAndLocalFiles` show it.
