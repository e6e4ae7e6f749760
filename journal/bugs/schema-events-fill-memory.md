# Changes of schema could take 400 MB of a worker's memory while storage was down

Status: fixed
Area: access
Severity: outage

**Found by** an independent reviewer (a model), before any release had it.

**Cause.** Their events counted as administrative calls, of which 50,000 wait in memory before they count towards the log's 8 MiB. But any tenant can make them, and each can have 8 KiB.

**Fix.** They count as SQL does, in batches of 2,000. So the log is full, and refuses more, after about 16 MB.

**Test.** `TestChangesOfSchemaWithoutStorageTakeBoundedRoom`.
