# A tenant with 1,000 tables could keep only 13 transactions open

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model), before the release, on a worker of 512 MB. 0.6.0 allowed 90. It came with [another fix](tenants-own-schemas-pass-memory.md).

**Cause** Each open transaction claimed its whole schema, though all had the same one. So did each running statement and each idle connection.

**Fix** A tenant's streams have one claim for each edition of its schema, and the idle connections count each edition once. A running statement claims its schema only if neither the cache nor its stream counts it.
If the tenant's share has no room for the common claim, the stream claims the schema itself, since only a tenant's single claim may use the pool's reserve.

**Test** `TestConnectionsThatShareASchemaCountItOnce`.
