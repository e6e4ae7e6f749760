# Dropping a table that refers to itself deleted other tables' rows

Status: fixed

**Found** by an independent tester (a model), who tried [the rule that a drop never cascades](lone-pragma-lets-drop-cascade.md). `notes` referred to itself with `CASCADE`, and had a trigger that tidied `files`. Its drop took 2 of 3 files. A drop also cascaded to a `TEXT` child `'1'` of an untyped parent `1`. 0.2.0 had both.

**Cause** `JudgeDrop` took a table's keys to itself for harmless. SQLite's own delete fires no trigger, but those keys' actions do, and a `SET NULL` can set off another table's `ON UPDATE`. And the search for rows that refer to the table used the parent's affinity, as a key's check does, while an action uses the child's.

**Fix** If such a key is in use and the table has triggers, it is dropped with keys off. The drop is refused if another table's rows refer to it too, or would follow a changed column. The search tries both affinities.

**Cost** A second scan where the first finds nothing. Such a table with triggers and children can't be rebuilt under `defer_foreign_keys` alone.

**Test** `TestADropOfATableThatRefersToItselfChangesNoOtherTable` and `TestADropChangesNoChildWhateverTheKeysTypes` in `internal/worker/engine`.
