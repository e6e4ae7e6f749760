# Rebuilding one table let a migration commit rows that break another's deferred key

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), who was trying to break the fix of [rebuilds](rebuild-deletes-children.md). No release had it.

**Cause** SQLite keeps one count of broken keys. A drop with keys off adds nothing to it, and putting the rows back subtracts their children. Only the dropped table's keys were checked.

**Fix** After such a drop every key is checked, against the orphans from before the migration's first write. That is less code, and costs a scan of every child table in any migration that has a `DROP TABLE` with foreign keys on, and a second if the dropped table was a parent.

**Test** `TestARebuildHidesNoOtherBrokenKey`.
