# A tenant answered from a wrong index while that was being checked

Status: fixed
Area: sql
Severity: wrong

**Found by** a developer (a model), who read [the fix for tenants that stopped](finish-stops-open-tenants-while-they-mend.md).

**How it showed.** If a check took over 2 s after `upgrade finish`, lookups missed rows until it ended, and a unique index let a duplicate in. A stream with a temporary table was served that way until another client came.

**Cause.** Such content was served as before the finish. Its writes also used the old reading of defaults, so by the code they could spoil an index that the check had passed under the new one.

**Fix.** SQL on stale content is planned without the indexes in doubt, and can't open one to search it. That second rule sits where SQLite opens a cursor, so it also covers `IN`, foreign keys and FTS5. A write may keep a doubted index up to date, unless that is unique. A request that needs one waits for the mend and begins again. Inside a transaction the statement gets `SQLITE_BUSY`. A mend that changes the dialect marks it before the check.
With those rules a tenant can also be served while its indexes are rebuilt, and whichever release wrote it last.

**Cost.** Until the mend ends, lookups by such an index scan their table. Full-text searches wait, and so do writes to a table with such a unique index.

**What we didn't take.** Waiting inside the statement would hold the write turn, which the mend needs. Trusting `lower()` would free the commonest index, but a SQLite with ICU computes it otherwise.

**Tests.** `TestNothingRestsOnAnIndexThatIsBeingChecked` and `TestAStreamWithATemporaryTableWaitsForARepairAndOutlastsIt`.
