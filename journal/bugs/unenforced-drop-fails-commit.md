# Some valid drops of a table that refers to itself fail

Status: open

An independent tester (a model) found it. It came with [the fix for drops that deleted other tables' rows](self-cascade-fires-triggers.md), which stays, since that bug was worse. Nothing is lost: the transaction fails whole.

| With deferred keys | What happens | Cause, in `JudgeDrop` |
|---|---|---|
| A transaction drops `users`, and then `notes`, which refers to it, has a trigger, and refers to itself with an action | `COMMIT` fails, with no orphan left | `notes` is dropped with keys off, so its orphans stay on SQLite's count |
| A table with such a key to itself is dropped before a child that has `ON UPDATE CASCADE` | It is refused, though it would change no row | Any action counts, even one that sets no column that the child refers to |

**No fix was built.** It was found too late to have one tested. The finder's ideas: drop the table's triggers first and keep the keys on, and compare the columns that an action sets with those that the child refers to.

[The case](../../openbugs/cases/unenforced_drop_fails_commit.py) shows the first row.
