# A view stops a rebuild at its last step, and the table is missing

Status: open

**Found** by an independent tester (a model). It sent `PRAGMA legacy_alter_table=ON`, the new table, the copy, the old table's drop and the rename, each on a stream of its own. A view named the old table. The rename failed with `error in view`, so the table was missing, and its rows were in the new one alone.

**Cause** The PRAGMA had ended with its stream. Without it, SQLite renames no table while a view or a trigger names one that is missing.

**No fix was tried.** The rename could obey the lone PRAGMA where nothing refers to the renamed table. That would also change other clients' renames: the bodies of the table's own triggers would keep its old name.

**Case** `openbugs/cases/view_stops_rebuild_after_its_drop.py`.
