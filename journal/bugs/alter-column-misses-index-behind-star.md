# ALTER COLUMN overlooked an FTS5 index behind a star

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** After a conversion, a search found an unrelated row, if `SELECT *` fed an index whose columns have other names.

**Cause.** [The first fix](alter-column-leaves-search-index-wrong.md) watched only the columns that some definition names.

**Fix.** A star among the results counts as every column.

**Test.** `TestAlterColumnFindsAFullTextIndexBehindAStar`.
