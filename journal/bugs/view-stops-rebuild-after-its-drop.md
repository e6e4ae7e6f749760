# A view stops a rebuild at its last step, and the table is missing

Status: fixed
Area: sql
Severity: outage

**Found** by an independent tester (a model). It sent `PRAGMA legacy_alter_table=ON`, the new table, the copy, the old table's drop and the rename, each on a stream of its own. A view named the old table. The rename failed with `error in view`, so the table was missing, and its rows were in the new one alone.

**Cause** The PRAGMA had ended with its stream. Without it, SQLite renames no table while a view or a trigger names one that is missing.

**Fix** A lone `legacy_alter_table=ON` [now fails](../closing-streams.md), so the rebuild stops at its first step. If its stream stays open, as with a pool of `libsql-client-go`,
the tenant logs a note of it, and refuses the rebuild's `DROP TABLE` or `ALTER TABLE`. To obey the PRAGMA would have changed other clients' renames.

**Test** `TestARebuildThatLacksItsLegacyPragmaStopsBeforeItDoesHarm` in `internal/worker/engine`.
