# Open tenants' own schemas took a worker of 512 MB past 1 GB

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), with 800 tenants that each had 1 MB of views of their own. Their writer reached 1,035 MB, and refused nothing.

**Cause** Every open tenant, standby's copy and open moment of the past kept the text of its schema on Go's heap, and nothing counted that. A connection also kept the whole schema of each tenant
on which it had prepared a shared statement, or whose statistics it had last read.

**Fix** Schemas are kept in a cache of an eighth of `--memory`, in which an object that several have counts once. When that is full it drops those that have held most for longest, and their tenants read them again.
It takes no note of use, so a request does no more than before. A shared statement now keeps only the tables and indexes that were parsed for it, and its connection counts those.
An open transaction claims its schema, which the cache may have dropped. Reading one of over 128 KiB claims memory, and a standby that finds none leaves the reading to the first request. The tester's worker now peaks at 395 MB.

The first idea was to call a worker crowded whenever schemas fill its heap. But crowding limits the number of open tenants, so a few busy ones with huge schemas would have got every cold tenant refused.
A pool that refuses is wrong too, since a schema can always be read again.

**Cost** If the busy tenants' own schemas don't fit in the cache together, their requests read them again, and plan their statements again. Only a larger `--memory` helps then.

**Tests** `TestOpenTenantsOwnSchemasStayWithinTheirMemory`, `TestWhatSchemasHaveInCommonCountsOnce`, `TestOpenTransactionsClaimTheirSchemas`, `TestALargeSchemaIsReadUnderAClaim`.
