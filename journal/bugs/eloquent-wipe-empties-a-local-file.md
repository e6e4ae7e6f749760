# Eloquent's `dropAllTables` drops nothing, and empties a local file of the tenant's name

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). A tenant named `artisan` emptied Laravel's own program.

**Cause.** Eloquent drops all tables by emptying the database's file, and the manual gave it the bare tenant as that file's name.

**Fix.** The manual's connection has the whole name, and drops the tables with SQL. `TestUseTenantGuardsTransactionsMigrationsAndLocalFiles` shows it.
