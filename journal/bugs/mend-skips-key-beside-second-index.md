# A mend left a key out of order if its table had a second index

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Lookups by the key of a table `WITHOUT ROWID` missed 50 of 300 rows after the upgrade.

**Cause.** The [mend](../dialects.md) went by the first finding, which named the other index. That takes its order from the table, so it stayed wrong, and the mend gave up.

**Fix.** The key is checked and rebuilt first.

**Test.** `TestAKeyIsRepairedBeforeItsTablesIndexesAndKeepsItsDefaults`.
