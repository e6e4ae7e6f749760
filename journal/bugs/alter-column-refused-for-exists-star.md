# `ALTER COLUMN` is refused for an unindexed column, if a trigger has `SELECT *`

Status: fixed
Area: sql
Severity: refusal

An independent tester (a model) found it. No release has it. The trigger that fills a full-text index with no content had `EXISTS (SELECT * ...)` on another table.

**Cause** [The fix for stars](alter-column-misses-index-behind-star.md) counts any star as all of the table's columns.

**Fix** The star of `EXISTS (SELECT *` gives no values, so it doesn't count. Any other still does, and the refusal says how to go on.

**Test** `TestAStarInExistsPutsNoColumnInAFullTextIndex`.
