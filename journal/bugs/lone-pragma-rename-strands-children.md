# A rebuild that renames the old table first leaves its children referring to no table

Status: fixed
Area: sql
Severity: outage

**Found** by an independent tester (a model). It sent `PRAGMA legacy_alter_table=ON`, `PRAGMA foreign_keys=OFF`, a rename of the old table, the new table, the copy and the drop, each on a stream of its own. No step failed and no row was lost, but the children then referred to the dropped name, and took no insert.

**Cause** Both PRAGMAs ended with their streams, so the rename rewrote the children's keys, as SQLite does by default. Only the drop [heeded a lone `foreign_keys=OFF`](lone-pragma-lets-drop-cascade.md). Before that, the drop failed or cascaded.

**A first fix** The writer remembered a lone `legacy_alter_table=ON` too, for 5 minutes. A table's rename that those PRAGMAs would have changed is refused (`alter.JudgeRename`), and says what to do. That is the rebuild's first step, so nothing is half done. The same goes for views and other tables' triggers that name the table.

Cost: in those 5 minutes another client's rename of such a table is refused too.

**What that left** If the tenant sleeps or its writer changes between that PRAGMA and the rename, or 5 minutes pass, nothing tells the rename from an ordinary one. Rejected at the time:

- Obeying the lone PRAGMA. Another client's rename would then strand its children, with no error.
- Refusing the lone PRAGMA. Rebuilds that rename the new table last send it too, and work.
- Refusing a drop that strands children. Every rebuild does so until its last step.
- Logging the PRAGMA. It would become a write and a stored format, and would still have to expire.

A second tester (a model) found two more ways past the refusal. `foreign_keys=OFF` and then `legacy_alter_table=ON` in one request were missed. Both are now noted if a stream has them and ends by setting any PRAGMA. That counts for renames only, and spares no drop its checks. They are still missed if other SQL follows them, since that stream may have done its rebuild. The refusal also [stopped a rebuild at its last step](rebuild-stops-after-its-drop.md).

**Fix** A lone `legacy_alter_table=ON` [now fails](../closing-streams.md), so the rebuild stops at its first step. If its stream stays open, as with a pool of `libsql-client-go`,
the tenant logs a note of it, and refuses the rebuild's `DROP TABLE` or `ALTER TABLE`. Both had been rejected above. But no ORM sends that PRAGMA, and rebuilds that rename last [didn't always work](view-stops-rebuild-after-its-drop.md). The timers and `JudgeRename` are gone.

**Test** `TestARebuildThatLacksItsLegacyPragmaStopsBeforeItDoesHarm` in `internal/worker/engine`.
