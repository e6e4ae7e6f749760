# A trial of three fixes: drops, renames and old migrations' names

An independent tester (a model) tried them on real processes.

## Found

- [A rebuild was refused its last rename](../bugs/rebuild-stops-after-its-drop.md).
- [A table's `RESTRICT` to itself blocked its drop](../bugs/own-restrict-blocks-drop.md).
- Ways past [the refusal of a rename](../bugs/lone-pragma-rename-strands-children.md), and past [that of an old migration's wrong name](../bugs/old-migration-reads-name-as-text.md).

## What held

| Tried | Size |
|---|---|
| Drops among writes and savepoints, with composite keys, mixed affinities and triggers, beside SQLite 3.40 | About 6,900 schemas and 9,000 drops. None changed another table. With integer keys, no commit left an orphan |
| Refused and deferred drops of a table that refers to itself, with keyed requests | 8,587 rounds on 4 tenants, with 7 kills, 7 pauses, and moves before each |
| Knex, Kysely's migrator, TypeORM 0.3 and `drizzle-kit push` | Rebuilds and drops of a parent with a `CASCADE` to itself. None lost a row. Knex's rebuild inside a transaction is refused, and so is Kysely's that renames first |
| Migrations that 0.2.0 stored, on cold tenants after an upgrade | 10 sound ones with strings in double quotes gave what 0.2.0 gave. 8 with a wrong name failed whole, with `BEGIN CONCURRENT`, savepoints and `VACUUM` too |

## Seen, and not followed up

- Where a key's columns differ in affinity from its parent's, a few `COMMIT`s and one `UPDATE` were judged otherwise than by SQLite 3.40, with and without a drop. Both leave orphans with such keys. The versions differ, and there was no control.
  Beside the same version of SQLite, 2,500 scripts with such keys differed in nothing but drops that met a "foreign key mismatch".
- A rename is refused after another stream's lone `legacy_alter_table=ON`, even if its own stream has just set that off.

## Not tried

Prisma, rebuilds through the proxy, and the time that a drop of a large table takes.
