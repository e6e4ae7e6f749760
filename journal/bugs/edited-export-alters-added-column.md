# A column that an older SQLite adds to an export may read another default after the import

Status: open
Area: sql
Severity: wrong

- Symptom: Older rows read `'2.5'` where an edited export had `'2.50'`
- Trigger: A tenant from 0.4.0 has a text column whose default is a decimal with no quotes. An SQLite before 3.55 adds another to its export, which is then imported
- Remedy: Put the default in quotes, or add the column after the import

**Found** by an independent tester (a model).

In a cluster that 0.4.0 founded, a tenant has a column such as `discount TEXT DEFAULT 0.00`. After the upgrade it is exported. SQLite 3.40.1 runs `ADD rate TEXT DEFAULT 2.50` on the file, and reads `'2.50'` in the older rows. Once imported, they read `'2.5'`.

**Cause** The export is marked as reading such defaults [as 0.4.0 did](../dialects.md). `Header.Writers` lets that mark win over the stamp of the SQLite that wrote last. The mark is for the whole file, so it covers the new column too.
At first only a mended tenant had it. [Another fix](restored-cluster-alters-added-column.md) gave it to the exports of those that haven't woken since the upgrade, and so widened this bug.

**Tried** We let an older SQLite's stamp win over the mark. On real processes this case then read `'2.50'`. But then 0.4.0 added `discount` to a table with a row, and SQLite 3.40.1 only created another table in the export.
The tenant read `'0.0'`, and its import `'0.00'`. So any edit of an export would alter rows that it never touched, which takes less than this bug does. We undid that.

**Why it stays open** A file can have columns of both kinds, and nothing in it says who added which. A fix needs a mark for each column, or an export that writes the defaults into the older rows. We built neither.
Nor did we try to refuse such a file, which would also refuse the edited exports that are imported rightly today.

Put the new column's default in quotes, or add the column after the import.

**Test** The case in `openbugs` imports such an edited export. Its control imports one that got no mark.
