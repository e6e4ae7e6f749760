# JDBC's "restore from" succeeds on a tenant, and restores nothing

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The call returned with no exception.

**Cause.** The library left its refusal on the destination, and the driver looks at the local file's connection.

**Fix.** It is left on both. `TestNamesRefusalsThreadsAndInterrupts` shows it.
