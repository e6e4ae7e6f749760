# A wrong FTS5 table or WITHOUT ROWID key stays wrong if it is too large for one commit

Status: open
Area: sql
Severity: wrong

**Found** by the developer (a model) who wrote the [mend](../dialects.md).

An earlier release may have left an FTS5 index [wrong](delete-corrupts-fts-in-imported-tenant.md), or a key [out of order](upgrade-leaves-decimal-index-out-of-order.md).
If rebuilding it takes more than a worker's largest transaction, the worker logs "can't rebuild all of a tenant's indexes", names it under `left`, and goes on. Searches and lookups then miss rows, with no error.

**Cause** A rebuild is one commit. An ordinary index that doesn't fit is dropped, but these hold their tables' rows.

**Why it stays open** It needs a rebuild over several commits, or a way to refuse the reads of one table. Neither has been tried. Refusing the whole tenant was [a bug too](large-index-locks-tenant-out-after-upgrade.md).
Raise `--cache-disk` and the tenant's limits, and run `REINDEX` or FTS5's `rebuild`.

**Test** `TestAWrongSearchIndexOrKeyIsStillMendedOnlyIfSmall` expects the wrong answers, on a file whose schema it has edited. There is no case in `openbugs`, which has no earlier release to write such a tenant.
