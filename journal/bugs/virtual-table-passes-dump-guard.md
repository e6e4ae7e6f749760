# An old dump loads into a migrated tenant, if a virtual table comes before its first row

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model), from another's lead.

**Promise** "A dump of `sqlite3` or D1 with tables is refused at its first row if it comes through `paddock shell`, in one request or in one transaction."

**Steps** Add two migrations: a table of amounts, and one that multiplies them by 100. Take `sqlite3`'s dump of an older database whose first table is FTS5 or R\*Tree, with an amount of 5, and send it to a new tenant.

It loads with no error, and the amount stays 5. So it does as one script, as one pipeline, and a statement a request in its transaction, with or without `--concurrent`. The shell refuses it.
The migrations here don't make that virtual table.

**Control** Without the virtual table it is refused.

**Cause** The dump declares the table by `INSERT INTO sqlite_schema(…)VALUES(`, with no space. To `refuseDump` in internal/worker/engine/dump.go that is an INSERT but no dump's row, which ends the guard.

**Of the same kind** `DELETE FROM sqlite_sequence` before the first row ended the guard too, and so did a row of D1's whose column has a bracket in its name.

**Fix** A write to one of SQLite's own tables doesn't end the guard, and a row's list of columns may have any quoted name. It cost nothing.

**Test** Three more dumps in `TestNoClientLoadsADumpIntoATenantThatHasTakenMigrations`.
