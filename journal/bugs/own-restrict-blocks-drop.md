# A table's RESTRICT to itself blocks a drop that SQLite allows

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model), in 3 of about 7,000 random schemas. A table has a `CASCADE` and a `RESTRICT` to itself. Row 3 belongs to row 1 by the first, and refers to row 2 by the second. SQLite and release 0.2.0 drop it, but the drop got `SQLITE_CONSTRAINT`. Nothing was changed or lost.

**Cause** It came with [leaving keys' actions out of a drop](unenforced-drop-fails-commit.md), which stays, since those bugs were worse. In SQLite, deleting row 1 takes row 3 along before row 2's turn. Here row 3 is still there, and `RESTRICT` still runs. With the rows in another order SQLite refuses too.

**Fix** A drop now leaves out a table's `RESTRICT` to itself too, since all of its rows go. So it also succeeds where SQLite's fails only by the order of the rows.

**Test** `TestATablesRestrictToItselfBlocksNoDrop` in `internal/worker/engine`.
