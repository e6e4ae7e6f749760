# Rowids out of order, and lists of migrations

An independent tester (a model) tried to break the fixes to concurrent transactions, migrations and the Go client's connections. It found five bugs:
[an emptied list in exports](../bugs/export-empties-own-list.md), [Drizzle's timestamps](../bugs/drizzle-timestamps-skip-migration.md), [blind writes that conflict](../bugs/blind-writes-conflict.md),
[a moved tenant's 503](../bugs/moved-tenant-needs-a-plan.md) and [a cursor that takes the last connection](../bugs/cursor-takes-last-connection.md).

## Verdicts

- **The first script for [the rolling upgrade](../bugs/rolling-upgrade-stops-tenants.md) rejects a right fix.** It waits for "All is well" in a mixed cluster, so it can't accept a refusal to mix.
  A fair one upgrades four workers of 0.2.0 in turn, and writes through a ready worker after each. It fails on 677cc5f and passes now, with each write once. The status names the waiting worker from the first host on.
- **The first script for [an accepted loss of stores](../bugs/accepted-store-loss-strands-tenants.md) does too.** It wants every tenant served with no operator, where the manual promises names, a purge and a restore.
  A fair one purges and restores whatever the status names until all is well. All 24 were named, a few at a time, and then served. That has no remedy for a tenant without a backup.
- **`adminRotation` is as strict as before.** It takes the generation from the new token, since that is now random, and still checks the refusal's text and the command's token. It no longer pins the number 1, on purpose.
- **`TestUnknownVersionsAreRefused` is as strict as before.** Encoders now write the older format when they can, so "what was written, plus one" could be a known one. It tries the newest plus one, and wants the same error.

## Tried, with nothing wrong

- 936 queries for the newest row after an early catch-up out of order, over six kinds of index, with and without statistics. Each was a conflict, and applied nothing.
- About 11,000 concurrent transactions among plain requests of several commits, deletions and rollbacks; then with DROP, VACUUM and explicit ids too; then with `--concurrent`.
  No `AUTOINCREMENT` id came twice, none differed from what its client was told, and no line went to another's entry. The first mix had no conflict.
- Blind inserts out of order with FTS5, R*Tree, `AUTOINCREMENT`, upserts and immediate foreign keys.
- 90 s of 13 kills, stops and pauses, with 1,471 new tenants and forks, their first writes, and nine migrations. Each had every write and migration once, none was held, and none showed an old schema after `add`.
- A full tenant with FTS5: deletions alone, in a savepoint, in a concurrent transaction and by a temporary table, and VACUUM afterwards.
- Ten large requests and answers, up to 30 MB or 600,000 statements, at `--memory` of 256 and 512 MB. Like 0.2.0, it served them all.
- Deferred transactions that had yielded and then wrote, with `MaxConns` from 2 to 16, didn't hold up a commit.

## Leads

Seen, and not recorded as bugs:

- After a full tenant has deleted all its rows and vacuumed, FTS5 still had 1.6 MB of a limit of 2 MB. `optimize`, which would free that, is an INSERT, and got `SQLITE_FULL` after an earlier deletion.
- A deletion at the limit fails at `COMMIT` if its transaction also has an UPDATE that needs no room.

By reading, and untried:

- A transaction that has yielded keeps a baton that says it has the turn, so it may wait for the turn on a reserved connection. A request over 32 KiB can't get round that by a shared one.

Only read: the fixes for Flyway, diesel, dumps, pastes, scanned times, the proxy's old lease and timing. A migration without room wasn't tried. Peak memory wasn't measured.
