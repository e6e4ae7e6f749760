# Dropping a table that refers to itself deleted other tables' rows

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), who tried [the rule that a drop never cascades](lone-pragma-lets-drop-cascade.md). `notes` referred to itself with `CASCADE`, and had a trigger that tidied `files`. Its drop took 2 of 3 files. A drop also cascaded to a `TEXT` child `'1'` of an untyped parent `1`. 0.2.0 had both.

**Cause** `JudgeDrop` took a table's keys to itself for harmless. SQLite's own delete fires no trigger, but those keys' actions do, and a `SET NULL` can set off another table's `ON UPDATE`. And the search for rows that refer to the table used the parent's affinity, as a key's check does, while an action uses the child's.

**Fix** No key's action runs in a drop (`core/drop.go`). The search tries both affinities. The first fix dropped such a table with keys off, which [failed valid transactions](unenforced-drop-fails-commit.md).

**Cost** A second scan where the first finds nothing.

**Test** `TestADropOfATableThatRefersToItselfChangesNoOtherTable` and `TestADropChangesNoChildWhateverTheKeysTypes` in `internal/worker/engine`.
