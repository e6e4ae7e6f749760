# A column that an older SQLite adds to an export may read another default after the import

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model).

In a cluster that 0.4.0 founded, a tenant has a column such as `discount TEXT DEFAULT 0.00`. After the upgrade it is exported. SQLite 3.40.1 runs `ADD rate TEXT DEFAULT 2.50` on the file, and reads `'2.50'` in the older rows. Once imported, they read `'2.5'`.

**Cause** The export is marked as reading such defaults [as 0.4.0 did](../dialects.md). `Header.Writers` lets that mark win over the stamp of the SQLite that wrote last. The mark is for the whole file, so it covers the new column too.
At first only a mended tenant had it. [Another fix](restored-cluster-alters-added-column.md) gave it to the exports of those that haven't woken since the upgrade, and so widened this bug.

**Tried** We let an older SQLite's stamp win over the mark. On real processes this case then read `'2.50'`. But then 0.4.0 added `discount` to a table with a row, and SQLite 3.40.1 only created another table in the export.
The tenant read `'0.0'`, and its import `'0.00'`. So any edit of an export would alter rows that it never touched, which takes less than this bug does. We undid that.

**Fix** A file can have columns of both kinds, and nothing in it says who added which. So the import reads each doubtful column both ways, and refuses the file if any row differs. The message names the column, and after one `UPDATE` the file passes.
That goes too for an export that is marked as spelling its defaults, and that SQLite 3.55 has edited. It also refuses some edited exports that were imported rightly before.

**What it can't see** Most exports have no such mark. Their older rows read as the file's last writer read them, as those of any file do.

**Tests** `TestAnEditedExportWhoseRowsHaveTwoReadingsIsRefused`, and `TestAnEditedExportIsImportedOnceItsRowsStoreTheirValues` with the tester's file.
