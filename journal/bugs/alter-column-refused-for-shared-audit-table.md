# `ALTER COLUMN` is refused because two triggers write one audit table

Status: fixed
Area: sql
Severity: refusal

An independent tester (a model) found it while reviewing [the fix for queues](alter-column-misses-index-behind-queue.md), which caused it. It was never released.
A trigger indexed customers' names, and also added a line to an audit table. A trigger on invoices added lines there too, so a change to an invoice's column was refused for the sake of the names' index.

**Cause** Every word of a trigger that fills an index counted as something that it reads.

**Fix** The name after `INTO` doesn't count. The table still does if the trigger names it anywhere else.

**Test** Two rows of `TestAlterColumnFollowsOnlyTheTriggersThatCanGiveAnIndexItsValues`.
