# The import of an embedded replica's file took a migration twice

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A migration to cents was tried on a branch. A replica of that was imported, and took the migration again.

**Cause.** An export has its list of migrations mended to say what the tenant's count does. A replica has the pages as they are, and the import believed its list just as well. It had no mark of its dialect either.

**Fix.** A replica's pages must stay the tenant's, so it can't have a mended list. From level 5 its header has the export's mark of the dialect, in a form that says that it is a replica. `VACUUM INTO` keeps that. Such a file with a list is refused without `--has`, by the function that refuses another program's dump. So is any file in WAL mode, which covers a replica until it gets its first page at that level.

An export that a program has put in WAL mode now needs `--has` too. We first sent the mark at any level, and the test of earlier releases' data showed that their replicas then got other frames. libSQL compares those that it gets again after a crash, so one that crashes in a sync just before the level rises may still have to start afresh. A `VACUUM INTO` copy of a replica with no mark is still believed, and so is a file that a program has filled table by table. Believing only files with an export's mark would have refused templates that are made by hand.

**Test.** `TestAReplicasFileVouchesForNoMigrationAndKeepsItsDialect` in `e2e`.
