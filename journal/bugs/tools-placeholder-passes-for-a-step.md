# A tool's comment in place of a step is added as a migration, and does nothing

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Django's `sqlmigrate` writes only a comment for a `RunPython` step. `migrate add` took that file, and every tenant counted the migration as taken with its rows unchanged.

**The whole kind.** Older Django has other words for it. Drizzle writes such a comment for changes that SQLite can't make directly, and comments out the whole of a migration that it has read from a database. A folder's numbered scripts in a shell, or in some other languages, were passed over in silence.

**Fix.** `add`, `amend` and `dry-run` refuse those comments, and name the line. A folder with such a script is refused as one with a Go or Python file is.
The check concerns only new SQL, so a folder with such a file that the cluster already has can still be added. Other files that have only comments stay allowed, since that is how one writes a migration that does nothing.

**Tests.** `TestAToolsCommentInPlaceOfAStepIsRefused` and `TestAMigrationThatLacksAStepOfItsToolsIsRefused`.
