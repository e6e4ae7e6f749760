# ALTER COLUMN renumbered rows when a primary key became INTEGER

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), with an FTS5 index over the table: a search for one row gave another.

**Cause** An `INTEGER PRIMARY KEY` is the rowid, so the old rowids were left out, and nothing compared the two.

**Fix** The statement fails unless each key equals its row's rowid. Paddock can't know what else refers to rowids, so it doesn't try to tell when that would be harmless. `INT`, or a rebuild by hand, still works.

**Test** `TestAlterColumnChangesNoRowid`.
