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

The same reader suspected that `ALTER COLUMN` drops the constraints that it doesn't repeat. It does, and that stays: the statement replaces a column's definition, in libSQL too, and is the only way to remove such a constraint.
