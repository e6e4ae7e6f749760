# A rebuild that renames the old table first leaves its children referring to no table

Status: open

**Found** by an independent tester (a model). It sent `PRAGMA legacy_alter_table=ON`, `PRAGMA foreign_keys=OFF`, a rename of the old table, the new table, the copy and the drop, each on a stream of its own. No step failed and no row was lost, but the children then referred to the dropped name, and took no insert.

**Cause** Both PRAGMAs ended with their streams, so the rename rewrote the children's keys, as SQLite does by default. Only the drop [heeds a lone `foreign_keys=OFF`](lone-pragma-lets-drop-cascade.md). Before it did, the drop failed or cascaded.

**Not fixed** Two ways were weighed, and neither was built. Heeding a lone `legacy_alter_table` would change what other clients' renames do, and a failover would forget it without an error. Refusing a drop that strands children would stop every rebuild, since they all do so until their last step.

**Case** `openbugs/cases/lone_pragma_rename_strands_children.py`.
