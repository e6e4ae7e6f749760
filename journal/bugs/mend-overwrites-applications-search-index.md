# A mend overwrites a search index that the application fills

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), before the [mend](../dialects.md) was released.

Triggers put a row's body and tags into an FTS5 index with external content. After an import or an upgrade, searches missed the tags, and a `DELETE` got `SQLITE_CORRUPT`.

**Cause** The mend took any difference between such an index and its content for damage.

**Fix** It never rebuilds an index with external content, so a wrong one [stays wrong](contentless-search-index-stays-wrong.md). One that fits just one reading of a default now tells which to keep.

**Test** `TestARepairLeavesASearchIndexThatTheApplicationFills` and `TestASearchIndexShowsHowADefaultWasRead`.
