# `COLLATE decimal`, and what the schema computes from a stored row, read `'1,5'` as 15

Status: open
Area: sql
Severity: wrong

- Symptom: A text such as `'1,5'` counts as 15 in `COLLATE decimal`, in its row's generated columns and index entries, and in the triggers of a `DELETE`
- Trigger: A stored text that is no plain number
- Remedy: Give the column `CHECK (decimal(amount) NOT NULL OR amount IS NULL)`, which refuses such a text

**Found by** a developer (a model), while fixing bugs of its kind.

**Cause.** [The decimal functions fail on such a text](decimal-functions-misread-text.md), except where a row that has one must stay readable and deletable. A collation has no way to fail.

**What was tried.** No fix was built. A hook in the collation could fail a query. But a scan of an index compares nothing, so it would still give the wrong order, and a search for another value would fail whenever it passed the bad one. A whole fix must keep such texts out of those columns and indexes, and find the stored ones in the check that follows an upgrade.
