# `ALTER COLUMN` leaves a full-text index wrong if a second trigger fills it

Status: fixed
Area: sql
Severity: wrong

An independent tester (a model) found it. 0.4.0 has it too. A table's triggers inserted into a view, whose own trigger wrote the index. `ALTER COLUMN` turned `'0042'` into 42, and after that row's deletion a search for `0042` found the next row with its id.

**Cause** `sourcesOf` doesn't follow what a trigger writes to that object's triggers.

**What we tried** [The fix for direct triggers](alter-column-leaves-search-index-wrong.md) was extended to [views](alter-column-misses-index-behind-view.md) and to [stars](alter-column-misses-index-behind-star.md).
We meant to ask SQLite's authorizer what a write reaches, but didn't build that. It names every trigger that a write fires, and not which of them leads to the index.

**Fix** `leadingTo` walks back from the index through every trigger that may fire another. It can't tell a queue from a table that keeps its copy, so an index with no content on such a copy now also has to be emptied first. At first it [went further than that](alter-column-refused-for-other-tables-index.md).

**Test** `TestAlterColumnFindsAFullTextIndexBehindAChainOfTriggers`.
