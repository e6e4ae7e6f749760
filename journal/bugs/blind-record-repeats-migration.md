# Paddock repeats a framework's migration if its record doesn't say what it follows

Status: open
Area: migrations
Severity: loss

- Symptom: A migration that the framework has run applies again
- Trigger: Its record is an `UPDATE` that doesn't name the old value or jumps over a number, or an `INSERT` whose filter reads the list through a view, a copy or its `rowid`
- Remedy: Record it [as the reference shows](../../docs/reference/migrations.md#frameworks), which is also what the frameworks write

**Found by** a developer (a model), as the remainder of [a tester's find](idempotent-record-hides-frameworks-run.md).

**Cause.** The guard requires a new row in the list. Alembic's ids have no order, so a row that goes back looks like one that goes on.

**What was tried.** Counting the rows that an `INSERT` would add to an empty list closed the plain filters. For the rest, Paddock would have to know each framework's order of migrations, which only the application's files have.
