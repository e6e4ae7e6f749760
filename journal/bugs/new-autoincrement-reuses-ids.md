# A column that was altered to `AUTOINCREMENT` used its ids again

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), before any release had it. A table had a row with the id 7, and `ALTER COLUMN` added `AUTOINCREMENT`. Once that row was deleted, the next one got the id 1.
It needed another table with a counter, or one that this table had left earlier.

**Cause.** The rebuild put the table's row of `sqlite_sequence` back as it had been. A change that was meant to leave an unused table without a counter made that hold for a missing row too.

**Fix.** The higher of the old counter and the copied rows' highest id stays. `TestAColumnThatBecomesAutoincrementReusesNoID` shows it.
