# A rebuild was refused its last step, and left the table missing

Status: fixed
Area: sql
Severity: outage

**Found** by an independent tester (a model). It sent `PRAGMA legacy_alter_table=ON`, a table called `new`, the copy, the old table's drop and the rename of `new`, each on a stream of its own. A trigger on an unrelated table had `NEW.amount`. The rename was refused, so the table was missing, and its rows were in `new` alone. The same went for a table `tmp` and a view with that alias. Release 0.2.0 finishes that rebuild.

**Cause** It came with [the refusal of renames that count on lone PRAGMAs](lone-pragma-rename-strands-children.md). `JudgeRename` took any word of a view or a trigger for the table's name, and supposed that a rename is a rebuild's first step.

**Fix** A word is now only a suspicion. The rename is then tried in a savepoint and undone, and is refused only if SQLite rewrote that view or trigger. Counting only the tokens that name a table was rejected: it takes a parser, for `WITH` and joins by commas.

Test: `TestARebuildsLastRenameIsNotRefusedForAWordThatNamesNoTable` in `internal/worker/engine`. Cost: such a rename runs twice. A last rename is still refused if another table's key, a view or a trigger really names the new table, which the PRAGMAs would have left with a name that is gone.

[A view that names the old table](view-stops-rebuild-after-its-drop.md) stopped a rebuild at the same step. The fix for that refuses the lone PRAGMA itself, and has replaced this one and its test.
