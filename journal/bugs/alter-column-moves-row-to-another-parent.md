# `ALTER COLUMN` moves a row to another parent

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). An entry belonged to the account `'007'`, and `'7'` existed too. Once the entry's column had become `INTEGER` it belonged to `'7'`, and deleting that account deleted it.

**Cause.** `checkOrphans` asked only whether each row still had some parent.

**Fix.** For each foreign key from or to the table, the pairs of rows that it joins are tallied before and after, by rowid or primary key. Any difference fails the statement, also an orphan that gains a parent.
That costs two joins for each key. `TestAlterColumnMovesNoRowToAnotherParent` shows it.

A migration that an earlier release stored gets the same check, and so can now fail on a tenant with such an orphan. We kept that: the orphan `'007'` would otherwise be deleted with the account `'7'`.
The failure changes nothing, concerns only that tenant, and says which rows to update.
