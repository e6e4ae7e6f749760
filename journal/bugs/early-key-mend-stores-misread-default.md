# A mend before the finish of an upgrade stored a misread default

Status: fixed
Area: sql
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Rows that nobody had updated had `'1.1'` for `DEFAULT 1.10`, for good. No release had this.

**Cause.** Rebuilding the key of a table `WITHOUT ROWID` writes each row again, and the [mend](../dialects.md) did so while defaults still read as in 0.4.0.

**Fix.** The key of a table with such a default waits for level 3. Until then it is as wrong as in 0.4.0, and the log names it.

**Test.** `TestAKeyIsRepairedBeforeItsTablesIndexesAndKeepsItsDefaults`.
