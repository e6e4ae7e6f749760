# Every ALTER COLUMN checked its table's whole FTS5 index

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** Adding `NOT NULL` to a column with no index took 11.7 s, and had taken 1.6 s. No release has this.

**Cause.** [The first fix](alter-column-leaves-search-index-wrong.md) checked the index before it knew whether any text would change.

**Fix.** It rebuilds the table first. Only if that changes the text does it go back, check the index, and rebuild again.

**Test.** No test judges the time. `TestAlterColumnKeepsAFullTextIndexRightOrRefuses` takes both paths.
