# A slow scan of JSON still held up its tenant during a mend

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model), before the release.

**How it showed.** Without its index on a JSON field, an `UPDATE` held the write turn for 30 s.

**Cause.** [The limit on such a detour](write-without-index-stalls-mend-and-tenant.md) counted steps, and each of these parsed a document.

**Fix.** A detour also ends after a second.

**Test.** `TestDuringARepairPlainIndexesServeAndALongDetourWaits`.
