# Once a mend dropped a parent key, writes failed with a bare "foreign key mismatch"

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model).

A [mend](../dialects.md) drops a unique index that is wrong and can't be rebuilt. If a foreign key needed it, deletions from its table and inserts into the child failed too, and the message gave no advice. No row was lost.

**Cause** SQLite refuses such a statement before the triggers that carry the advice can run.

**Fix** The error names the index and gives the statements that repair it. The writes are still refused until then, on purpose: SQLite can't enforce the foreign key without the index, so a deletion could leave rows with no parent.

**Test** `TestADroppedParentKeySaysHowToRepairIt`, which also follows the advice.
