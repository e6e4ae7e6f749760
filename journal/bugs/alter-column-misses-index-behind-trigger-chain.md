# `ALTER COLUMN` leaves a full-text index wrong if a second trigger fills it

Status: open
Area: sql
Severity: wrong

An independent tester (a model) found it. 0.4.0 has it too. A table's triggers inserted into a view, whose own trigger wrote the index. `ALTER COLUMN` turned `'0042'` into 42, and after that row's deletion a search for `0042` found the next row with its id.

**Cause** `sourcesOf` doesn't follow what a trigger writes to that object's triggers.

**What we tried** [The fix for direct triggers](alter-column-leaves-search-index-wrong.md) was extended to [views](alter-column-misses-index-behind-view.md) and to [stars](alter-column-misses-index-behind-star.md). We haven't tried this case.
Asking SQLite's authorizer what a write to the table reaches would replace all three readings of the text.

**Test** The case of this name in `openbugs`.
