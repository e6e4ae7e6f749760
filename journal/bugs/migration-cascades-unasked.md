# A migration deleted children that its own tool would have kept

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), who read it in the manual. It repeated at once: `INSERT OR REPLACE INTO invoices`, the usual way to seed a row, deleted that invoice's lines, and the migration succeeded.
So did deleting a duplicate and then pointing its children at the other.

**Cause** Migrations run with foreign keys on. SQLite's default is off, and a tool that doesn't change that runs the same file with no cascade. Only [a drop](rebuild-deletes-children.md) allowed for it.

**Fix** Where the two would differ, the migration fails and asks for `PRAGMA foreign_keys` (`alter/actions.go`). It fails only if an action really comes to a row.

| Rule | Trouble |
|---|---|
| Go by the tool that wrote the file | The tool's driver and its connection string decide, and a plain file names no tool |
| Keys off | A migration that counts on the documented cascade would leave orphans, silently |
| A cascade needs the PRAGMA in an `INSERT`, before a later `INSERT` or `UPDATE` that names a linked table, or after an `OFF` that came too late to work | Chosen at first, on the wrong guess that nobody wants the orphans of a last `DELETE`. It lost children that a later migration, a trigger or a view was going to mend |
| The same, but read the later migrations too | They may not exist yet. An open tenant would cascade today, and a cold one refuse the same file next week |
| Every cascade needs the PRAGMA | **Chosen.** It guesses nothing, and is the least code |

**What it costs** `DELETE FROM p WHERE id = 2` is the same file whether its author counts on the cascade, or will send `UPDATE c SET p = 1 WHERE p = 2` tomorrow. Only a refusal is safe for both.
So a tidying `DELETE` that is stored already stops the writes of a tenant that has yet to take it and has such rows, until the file gets its PRAGMA. The upgrade's steps say so.

**Tests** `TestAMigrationCascadesOnlyWhereThatMustBeMeant` and `TestAMigrationSparesChildrenThatALaterOneMayMend` in `internal/worker/engine`.

The same reader suspected that `ALTER COLUMN` drops the constraints that it doesn't repeat. It does, and that stays: the statement replaces a column's definition, and is the only way to remove such a constraint.
The `libsql` package drops `NOT NULL`, `DEFAULT`, `CHECK`, `COLLATE` and `REFERENCES` likewise. It refuses to alter a column that is `UNIQUE`, where Paddock drops that too, as the manual says.

A second tester (a model) found that `UPDATE OR REPLACE`, and a later write to a table in single quotes, got past the guard. Both are now caught.
Upserts, `INSERT OR IGNORE`, a `REPLACE` of a row with no children, a rebuild in the form that Prisma and Drizzle write, one inside its own `BEGIN`, and a `DELETE` before an index all pass.
It saw two refusals that are probably false: a cascading `DELETE` before an `INSERT` into an unrelated table that has a key, and a cascading `UPDATE` of ids before another of the same table.
Those stay, since triggers can relate any two tables. They are loud, lose nothing and take one line to mend, while the loss was silent. So users gain, but stored migrations need a look before the upgrade.
