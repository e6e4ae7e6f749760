# `ALTER COLUMN` rounds the numbers of another column in a file from libSQL

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). An imported table had exact amounts as text, in a column that was declared `numeric` afterwards. Adding `NOT NULL` to another column rounded them.

**Cause.** The rebuild inserts every column again, which applies each one's type, and computes the stored generated ones. Only the altered column was checked, and only if its type's name changed.

**Fix.** The values of each stored column are tallied before and after. A change in another column fails the statement, unless that one is generated from the altered column.
A change in the altered column is checked for rounding, whatever its type was. That costs two more scans of the table, and no temporary space, which a trial conversion of every column would have doubled.
`TestAlterColumnChangesNoValueThatDoesNotFitItsDefinition` shows it.
