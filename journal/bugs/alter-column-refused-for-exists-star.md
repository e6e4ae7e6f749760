# `ALTER COLUMN` is refused for an unindexed column, if a trigger has `SELECT *`

Status: open
Area: sql
Severity: refusal

An independent tester (a model) found it. No release has it. The trigger that fills a full-text index with no content had `EXISTS (SELECT * ...)` on another table.

**Cause** [The fix for stars](alter-column-misses-index-behind-star.md) counts any star as all of the table's columns. We kept it, since the bug that it fixed gave wrong answers. No fix has been tried.

**Test** The case of this name in `openbugs`.
