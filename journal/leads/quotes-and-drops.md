# A trial of double quotes, DROP TABLE and four small fixes

An independent tester (a model) tried them on real processes, at ec514428.

## Found

- [A drop fired triggers, or cascaded by affinity](../bugs/self-cascade-fires-triggers.md).
- [The shell refused a dump with a large blob](../bugs/blob-ends-dump.md).
- [A savepoint's name was cut short](../bugs/savepoint-name-cut-short.md).
- [A rebuild that renames first strands the children](../bugs/lone-pragma-rename-strands-children.md).

## What held

| Tried | Size |
|---|---|
| Rebuilds with a stream for each statement, among keyed writes to a child table | 1,645 rebuilds and 6,563 writes, with 15 kills, 14 pauses and 6 rounds of moves. 30 drops were refused. No row was lost or doubled |
| `prisma db push` 6.16.3 | Three related tables, with a move at two points, and a second push after one |
| `drizzle-kit push` 0.31.11 | Two rebuilds in each of two dialects. The one that names a missing column is refused |
| Imported views, triggers and definitions with strings in double quotes, beside 0.2.0 | 52 schemas, each through 7 changes. Only dropping or renaming a column differed, as the manual warns |
| Dumps in four forms, and imports | 12 databases. Python's dumps of virtual tables fail, as on 0.2.0 |
| Migrations that 0.2.0 stored | Cold, open and new tenants, a pause, `roll-back`, and `restore-cluster` from its backup |
| `DB.Script` with random transaction control | 3,196 scripts that had no SQL error. One was misjudged, as above |
| Reads of `sqlite_sequence` in an overtaken transaction | 6 forms |
| Restores around the schema cookie's wraps | 18 |

## Seen once, and not followed up

- `migrate dry-run` of a file that 0.2.0 stored is strict about quotes, and the stored migration isn't. So it fails where the migration succeeds.
- `json_each("[1]")` in a trigger's `UPDATE … FROM` also keeps any column from being dropped or renamed.
- Three of Prisma's pushes didn't exit for a minute after they had reported success, with no network but loopback. There was no control.

## Not tried

- The refusal of stamped keys after a plain receipt is forgotten. It takes a day, so it was only read.
- Kysely's own migrator, and rebuilds through the proxy.
