# Once a mend drops a parent key, writes fail with "foreign key mismatch"

Status: open
Area: sql
Severity: refusal

**Found** by an independent tester (a model).

A [mend](../dialects.md) drops a unique index that is wrong and can't be rebuilt. If a foreign key needs it, deletions from its table and inserts into the child fail too, and the message gives no advice. No row is lost.

**Why it stays open** SQLite can't enforce the foreign key without the index, and keeping the index would give wrong answers. Nothing else has been tried. With `PRAGMA foreign_keys = OFF`, an insert into the parent gives the statements that repair it.

**Test** `TestADroppedParentKeyStillBlocksDeletions` expects the error.
