# An ALTER COLUMN that converted values left their FTS5 index wrong

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** After `'0042'` had become 42, a search found an unrelated row. After 100 had become 100.0, a `DELETE` got `SQLITE_CORRUPT`.

**Cause.** The rebuild converts values while the triggers are gone. An index with external content or none can take a row out only by the text that went in.

**Fix.** The statement sums up the text of the columns that such an index may have, before and after. If that has changed, it rebuilds an index that agreed with its content. Any other may hold [text of the application's own](mend-overwrites-applications-search-index.md), so the statement is refused unless that index is empty. Nothing ties a contentless index to a table if no trigger fills it, so that one is the application's to fill again.

**Cost.** Altering such a table reads its indexed columns twice more. If their text changes, it also rebuilds the table twice, and checks the index.

**Test.** `TestAlterColumnKeepsAFullTextIndexRightOrRefuses`.
