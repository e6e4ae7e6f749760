# Some valid drops of a table that refers to itself failed

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model). It came with [the first fix for drops that deleted other tables' rows](self-cascade-fires-triggers.md), so no release had it. Nothing was lost: the transaction failed whole.

| With deferred keys | What happened | Cause, in `JudgeDrop` |
|---|---|---|
| A transaction dropped `users`, and then `notes`, which referred to it, had a trigger, and referred to itself with an action | `COMMIT` failed, with no orphan left | `notes` was dropped with keys off, so its orphans stayed on SQLite's count |
| A table with such a key to itself was dropped before a child that had `ON UPDATE CASCADE` | It was refused, though it would have changed no row | Any action counted, even one that set no column that the child referred to |

**Fix** `JudgeDrop` no longer tries to foresee what those actions would set off. A hook (`core/drop.go`) leaves `CASCADE`, `SET NULL` and `SET DEFAULT` out of the delete with which a drop begins. Keys stay on, so SQLite's count stays right, and a drop has no way left to change another table.

Rejected:

- Dropping the table's triggers first, and comparing the columns that an action sets with those that a child refers to. It needs a savepoint, and is one more forecast that can miss a case.
- SQLite's own flag for this, `SQLITE_FkNoAction`. It turns `RESTRICT` off too, and an action that was compiled earlier still runs.

**Cost** Two more patches to the generated SQLite. The drop of such a table with triggers again deletes row by row, as in SQLite, which is slow for a large one whose key has no index.

**Test** `TestDeferredDropsOfATableThatRefersToItselfCommitInAnyOrder` in `internal/worker/engine`. `TestRandomDropsChangeNoOtherTableAndLeaveNoOrphan` compares drops in random schemas with plain SQLite, and passed 3,000 of them.
