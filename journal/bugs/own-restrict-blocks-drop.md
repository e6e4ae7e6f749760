# A table's RESTRICT to itself blocks a drop that SQLite allows

Status: open

**Found** by an independent tester (a model), in 3 of about 7,000 random schemas. A table has a `CASCADE` and a `RESTRICT` to itself. Row 3 belongs to row 1 by the first, and refers to row 2 by the second. SQLite and release 0.2.0 drop it, and now the drop gets `SQLITE_CONSTRAINT`. Nothing is changed or lost.

**Cause** It came with [leaving keys' actions out of a drop](unenforced-drop-fails-commit.md), which stays, since those bugs were worse. In SQLite, deleting row 1 takes row 3 along before row 2's turn. Here row 3 is still there, and `RESTRICT` still runs. With the rows in another order SQLite refuses too.

**No fix was tried.** `skipsAction` could leave out a `RESTRICT` whose child is the dropped table.

**Case** `openbugs/cases/own_restrict_blocks_drop.py`.
