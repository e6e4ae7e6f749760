# `ALTER COLUMN` was refused for a full-text index that has nothing of the column

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model). [An earlier fix](alter-column-misses-index-behind-trigger-chain.md) caused it, and no release has it.

An invoice's trigger added its amount to `customers.balance`, and customers' names had an index with no content. Changing the type of `invoices.amount` was refused, with the advice to empty that index.

**Cause** A trigger counted as leading to the index if it had the other table's name anywhere.

**Fix** It counts only if it writes that table. An `UPDATE` counts only if it sets a column that the triggers nearer the index may read, also through a view, a star or a generated column.

**Rejected** Matching each write with the next trigger's event would miss a queue whose rows are indexed when something else deletes them. So any insert into such a table still counts.

**Test** `TestAlterColumnFollowsOnlyTheTriggersThatCanGiveAnIndexItsValues`.
