# A trial of double quotes, DROP TABLE and four small fixes

An independent tester (a model) tried them on real processes, at ec514428.

## Found

- **A table that refers to itself is dropped with keys on.** Its own `CASCADE` or `SET NULL` then fires its triggers, which delete other tables' rows. A rebuild does so too, if a failover has forgotten its PRAGMA.
- **The shell refuses a dump** with a blob of 32 KiB in a first column, and later a `CHECK` with a string in double quotes. It sends that blob as `?`, which ends the dump for the writer. 0.2.0 loads it.

## What held

| Tried | Size |
|---|---|
| Rebuilds with a stream for each statement, among keyed writes to a child table | 1,645 rebuilds and 6,563 writes, with 15 kills, 14 pauses and 6 rounds of moves. 30 drops were refused. No row was lost or doubled |
| `prisma db push` 6.16.3 | Three related tables, with a move at two points, and a second push after one |
| `drizzle-kit push` 0.31.11 | Two rebuilds in each of two dialects. The one that names a missing column is refused |
| Imported views, triggers and definitions with strings in double quotes, beside 0.2.0 | 52 schemas, each through 7 changes. Only dropping or renaming a column differed, as the manual warns |
| Dumps in four forms, and imports | 12 databases. Python's dumps of virtual tables fail, as on 0.2.0 |
| Migrations that 0.2.0 stored | Cold, open and new tenants, a pause, `roll-back`, and `restore-cluster` from its backup |
| `DB.Script` with random transaction control | 3,196 scripts that had no SQL error. One was misjudged, as below |
| Reads of `sqlite_sequence` in an overtaken transaction | 6 forms |
| Restores around the schema cookie's wraps | 18 |

## Seen once, and not followed up

- `SAVEPOINT "a"; SAVEPOINT "x""a"; RELEASE a; INSERT …` applies, but `DB.Script` says that it was rolled back. `SavepointOf` cuts a name at a doubled quote.
- `migrate dry-run` of a file that 0.2.0 stored is strict about quotes, and the stored migration isn't. So it fails where the migration succeeds.
- A rebuild that renames the old table first, after a lone `PRAGMA legacy_alter_table=ON` and `foreign_keys=OFF`, gets no error. Its children then refer to the dropped name, and take no insert.
- A drop cascades to a `TEXT` child `'1'` of an untyped parent `1`, loaded with keys off. The check uses the parent's affinity, and the cascade the child's.
- `json_each("[1]")` in a trigger's `UPDATE … FROM` also keeps any column from being dropped or renamed.
- Three of Prisma's pushes didn't exit for a minute after they had reported success, with no network but loopback. There was no control.

## Not tried

- The refusal of stamped keys after a plain receipt is forgotten. It takes a day, so it was only read.
- Kysely's own migrator, and rebuilds through the proxy.
