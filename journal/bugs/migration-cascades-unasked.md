# A migration deleted children that its own tool would have kept

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), who read it in the manual. It repeated at once: `INSERT OR REPLACE INTO invoices`, the usual way to seed a row, deleted that invoice's lines, and the migration succeeded.
So did deleting a duplicate and then pointing its children at the other.

**Cause** Migrations run with foreign keys on. SQLite's default is off, and a tool that doesn't change that runs the same file with no cascade. Only [a drop](rebuild-deletes-children.md) allowed for it.

**Fix** Where the two would differ in a way that the author could have meant, the migration fails and asks for `PRAGMA foreign_keys` (`alter/actions.go`). It fails only if an action really comes to a row.

| Rule | Trouble |
|---|---|
| Go by the tool that wrote the file | The tool's driver and its connection string decide, and a plain file names no tool |
| Keys off | A migration that counts on the documented cascade would leave orphans, silently |
| Every cascade needs the PRAGMA | The simplest. But a plain tidying `DELETE` that is stored already would stop the writes of each cold tenant that has such rows, for no gain: nobody wants its orphans |
| A cascade needs it in an `INSERT`, before a later `INSERT` or `UPDATE` that names a linked table, or after an `OFF` that came too late to work | **Chosen** |

**Left** Children that a later migration, and not this one, was going to mend. A `DELETE` that is followed only by a trigger's or a view's writes to them.

**Test** `TestAMigrationCascadesOnlyWhereThatMustBeMeant` in `internal/worker/engine`.

The same reader suspected that `ALTER COLUMN` drops the constraints that it doesn't repeat. It does, and that stays: the statement replaces a column's definition, and is the only way to remove such a constraint.
The `libsql` package drops `NOT NULL`, `DEFAULT`, `CHECK`, `COLLATE` and `REFERENCES` likewise. It refuses to alter a column that is `UNIQUE`, where Paddock drops that too, as the manual says.

A second tester (a model) found that `UPDATE OR REPLACE`, and a later write to a table in single quotes, got past the guard. Both are now caught.
Upserts, `INSERT OR IGNORE`, a `REPLACE` of a row with no children, a rebuild in the form that Prisma and Drizzle write, one inside its own `BEGIN`, and a `DELETE` before an index all pass.
It saw two refusals that are probably false: a cascading `DELETE` before an `INSERT` into an unrelated table that has a key, and a cascading `UPDATE` of ids before another of the same table.
Those stay, since triggers can relate any two tables. They are loud, lose nothing and take one line to mend, while the loss was silent. So users gain, but stored migrations need a look before the upgrade.
