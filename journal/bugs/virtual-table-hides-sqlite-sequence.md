# A virtual table named `sqlite` made inserts with AUTOINCREMENT fail as corrupt

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model), in the work on [shared statements](../statements.md). No release had it.

**How it showed.** The tenant's second kind of `INSERT` got `SQLITE_CORRUPT`. Nothing was damaged, and no neighbour was affected.

**Cause.** By its name, `sqlite_sequence` passed for one of the virtual table's own tables, which a shared parse leaves out. The table that counts on it stayed in that parse.

**Fix.** `sqlite_sequence` belongs to no virtual table.

**Test.** `TestOneDifferenceInASchemaIsEnough`.
