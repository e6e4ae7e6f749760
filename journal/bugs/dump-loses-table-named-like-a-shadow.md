# A dump lost a table that only looked like part of a virtual table

Status: fixed
Area: imports
Severity: loss

**Found** by an independent tester (a model). Five scripts that `sqlite3` runs were imported with no error, but lacked a table or its rows. In the shell, a dump with only some of an index's shadow tables left a table that couldn't be read.

**Cause** The mender went by names alone. It didn't see a virtual table being dropped or rolled back, took `docs_content` for a shadow though `content=` said otherwise, folded letters that SQLite doesn't, and took the table named `""` for the one that had just been declared.

**Fix** It follows drops and options, and compares names as SQLite does. Before the commit, it has each shadow table that should exist looked up.

**Test** `TestRewritingKeepsTablesThatOnlyLookLikeAVirtualTables`, and `TestDumps` in `e2e`.
