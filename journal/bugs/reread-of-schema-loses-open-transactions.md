# Reading a large schema again rolled back open transactions

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model), before the release. It came with [another fix](tenants-own-schemas-pass-memory.md).

**How it showed** Ten connections to a tenant with 1,000 tables sent `BEGIN`, another added a table, and the ten sent a query. A quarter lost their transactions with `OVERLOADED`, on an idle worker of 512 MB.

**Cause** A stream that has a connection looks at the schema before its SQL begins. That reading claimed memory without waiting for it.

**Fix** It waits, as any other does. Each of those requests still reads the schema for itself.

**Test** `TestALargeSchemaIsReadUnderAClaim`.
