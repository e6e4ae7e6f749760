# `ALTER COLUMN` is refused because two triggers update one table

Status: open
Area: sql
Severity: refusal

- Symptom: `ALTER COLUMN` is refused for the sake of another table's search index
- Trigger: Both tables' triggers update or delete from a third, such as a counter
- Remedy: Drop the altered table's trigger, and create it again in the same transaction

An independent tester (a model) found it. One trigger fills an FTS5 index that has no content, and updates a counter. Another table's trigger updates that counter too, so a change to that table's column is refused for the sake of the index. 0.4.0 accepts it.

**Cause** Paddock goes by the words of triggers, and can't see that the counter's values never reach the index. [The fix for queues](alter-column-misses-index-behind-queue.md) counts every table that such a trigger may read.

**What we tried** We [left out a table that is only inserted into](alter-column-refused-for-shared-audit-table.md). An `UPDATE`, an upsert or a `DELETE` also reads its table, and the last such narrowing let a wrong index through. So we keep the refusal, which changes no data.

**Test** The expected failure [`alter_column_refused_for_shared_counter.py`](../../openbugs/cases/alter_column_refused_for_shared_counter.py).
