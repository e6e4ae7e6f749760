# ALTER COLUMN overlooked an FTS5 index behind views

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** After a conversion, a search found an unrelated row, if triggers filled the index from a view, or its content was a view of a view.

**Cause.** [The first fix](alter-column-leaves-search-index-wrong.md) followed only a view that was itself the content.

**Fix.** It follows every view that leads from the index or its triggers to the table.

**Test.** `TestAlterColumnFindsAFullTextIndexBehindViews`.
