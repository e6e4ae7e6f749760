# A contentless FTS5 index that 0.4.0 damaged stays wrong

Status: open
Area: sql
Severity: wrong

**Found** by the developer (a model) who wrote the [mend](../dialects.md).

In a tenant with 15 digits, 0.4.0 [left a deleted float's words in an FTS5 index](delete-corrupts-fts-in-imported-tenant.md). That no longer happens, and an upgrade rebuilds such indexes.
But one with `content=''` is passed over, with no warning, so a search may still find the deleted row, or get `SQLITE_CORRUPT`. So is any with external content, which [the application may fill with other text](mend-overwrites-applications-search-index.md).

**Why it stays open** The database doesn't say what was meant to be indexed, so there is nothing to compare the index with, or to rebuild it from. Only the application can run `delete-all` and fill it again.

**Test** None. It takes release 0.4.0 to do the damage, and `openbugs` has no earlier release.
