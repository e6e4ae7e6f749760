# After a change of a large schema, a tenant's writes stood still for seconds

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model), before the release, with 1,000 tables on a worker of 512 MB. It came with [another fix](tenants-own-schemas-pass-memory.md).

**Cause** A request kept the memory with which it had read the schema while it waited for the write turn. The turn's holder waited for that memory.

**Fix** [Reading has its own claim](neighbours-reports-refuse-large-schemas-short-queries.md), which ends with it. [Large requests](queued-large-writes-starve-the-turns-holder.md) still queue with their memory.

**Test** `TestARequestKeepsNoMemoryForASchemaWhileItWaitsForTheTurn`.
