# `ALTER COLUMN` leaves a search index wrong behind a queue that another table's trigger drains

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it while reviewing [the fix of a needless refusal](alter-column-refused-for-other-tables-index.md), which had brought it back. 0.4.0 has it too.
A table's triggers put its values in a queue, and updated a counter. The counter's trigger moved the queue into an FTS5 index with no content. `ALTER COLUMN` changed `'0042'` to 42, and a search for 0042 later found an unrelated row.

**Cause** A trigger counted as leading to the index only if it fired one that did. One that wrote a table which such a trigger only reads didn't count.

**Fix** A write counts if the triggers found so far name its table at all. That covers firing them too, so the set of reached tables is gone.

**Cost** A table that merely shares its name with a word of those triggers can get the change refused.

**Test** `TestAlterColumnFindsAFullTextIndexBehindAQueue`.
