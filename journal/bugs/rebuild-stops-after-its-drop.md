# A rebuild is refused its last step, and leaves the table missing

Status: open

**Found** by an independent tester (a model). It sent `PRAGMA legacy_alter_table=ON`, a table called `new`, the copy, the old table's drop and the rename of `new`, each on a stream of its own. A trigger on an unrelated table had `NEW.amount`. The rename was refused, so the table was missing, and its rows were in `new` alone. The same went for a table `tmp` and a view with that alias. Release 0.2.0 finishes that rebuild.

**Cause** It came with [the refusal of renames that count on lone PRAGMAs](lone-pragma-rename-strands-children.md). `JudgeRename` takes any word of a view or a trigger for the table's name, and supposes that a rename is a rebuild's first step.

A view that names the old table stops the rebuild at the same step, whatever the new one is called. That error is SQLite's own, since the PRAGMA has ended, and is older than the refusal.

**Case** `openbugs/cases/rebuild_stops_after_its_drop.py`.
