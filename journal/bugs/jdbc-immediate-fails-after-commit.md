# JDBC with `IMMEDIATE` can fail after it has committed

Status: fixed
Area: clients
Severity: wrong

**Found** by a review of the manual (a model), which only warned of it. The connection was then in no transaction, and committed each statement.

**Cause.** The driver begins the next transaction inside `commit()`.

**Fix.** In a Java process, the driver's own `begin immediate;` travels with the next statement, as a plain `BEGIN` does. An idle connection so keeps no write turn either. `TestEachFrameworkBearsAFaultAtEachRequest` shows it.
