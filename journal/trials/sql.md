# Trials of SQL and transactions

Most of these compare Paddock with plain SQLite. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## Everyday SQL beside plain SQLite

An independent tester (a model) sent generated scripts to real clusters, from dce60b78 to 2b12ab87, and compared each answer and the final tables with plain SQLite's.
They had triggers, upserts, `RETURNING`, views, generated columns, foreign keys, FTS5, R\*Tree, JSON, savepoints, PRAGMAs, temporary tables, schema changes and values at the edges of each type.
Most runs compared with `ncruces/go-sqlite3`, which has Paddock's version of SQLite and shares its translation to Go. Functions, sorts and dumps were compared with 3.53.4 in C.

It found [inexact math functions](../bugs/math-functions-are-inexact.md), and no lost or doubled write.

**What held**

| Tried | Size |
|---|---|
| Pipelines, batches, sequences, cursors and stored SQL, on three streams, through workers and the proxy | Over 600,000 statements. 265,000 of them ran under 40 kills, stops and pauses, and 700 requests to move or sleep |
| The Go client, `database/sql`, and `@libsql/client` with `retryingFetch` or the proxy | 29,250 calls under 20 such faults, and 900 requests to move or sleep. Savepoints had quoted names |
| Concurrent and deferred transactions that rows and schema changes overtook, replayed in commit order | 8,361 commits, with explicit rowids |
| Dumps of `sqlite3` 3.40 and 3.53 and of Python through the shell, with large blobs, CRs and strings in double quotes | About 360 |
| Sorts of integers and text, up to 150,000 rows | 8 kinds of key in 6 orders |

**Also seen**

- `changes()` and `total_changes()` sometimes differ in tenants with FTS5, probably since it flushes at other moments.
  Tried later beside the same version of SQLite, with savepoints, triggers, neighbours and moves: no difference in 800 scripts of 20 statements.
- A concurrent transaction once committed after a query of it had failed to compile, on a column that another had added by then.
  Of 41 orders and forms that were tried later, only one did so: that query was the transaction's only statement. It wrote nothing, and so counts as of its snapshot.
- With keys on, `DROP TABLE` can succeed where SQLite reports a "foreign key mismatch".
  That repeats, and stays. SQLite meets the error in compiling a key's action, and [a drop runs none here](../../docs/reference/sql.md#dropping-and-rebuilding-a-table). Without an action it ignores the mismatch too.

**Not tried**

- Partitions and disk faults, generated rowids in concurrent transactions that overlap, and the shell's prompt.
- Whether workers on different processors give the same `exp` or `pow`. If not, an index on one would disagree with its table after a move.
- The import of a file over 256 MiB with such an index, which `quick_check` would let in.

## Concurrent transactions, large tenants and clients

From an independent tester (a model).

**Not tried**

Receipts at their quota of 8 GiB, Prisma's own client and migrations, partitions and disk faults, tenants over 1.5 GB, and `sqlite3`'s `.recover`. Of the JavaScript package, only the source was read.

**What held**

- About 17,000 commits of interleaved concurrent and deferred transactions, each replayed in plain SQLite in commit order, with the same rows, counts and errors. They used triggers, foreign keys, `WITHOUT ROWID`, FTS5, R*Tree,
  savepoints, temporary tables, schema changes and `VACUUM`, on imports with pages of 512 to 65,536 bytes in each vacuum mode. Two ranks differed, where the reference seems to have kept a rolled-back setting of FTS5.
- 15,758 transactions on three `--concurrent` tenants, beside transactions of up to 60 MB and vacuums, under 38 kills, pauses, moves and sleeps. None was lost, split or out of order, and none that failed was applied.
- Transactions of 1.1 and 1.5 GB, across SQLite's lock page, with pages of 1,024 and 65,536 bytes and auto-vacuum. Then kills, `VACUUM`, export, import, restore and a cold open.
- 9,000 random batches and cursors with conditions, stored SQL, and oversize or invalid bodies. What was committed was always what the client had been told.
- 2,400 keyed writes with answers of up to 1 MB, each sent again after a kill and after a sleep.
- Kysely with its migrator, Prisma's adapter, three runs of `drizzle-kit push`, the Go client's values, named arguments and keyed transactions, the dumps of `sqlite3` and Python, and scripts and migrations with other line ends and encodings.

## Rowids out of order, and lists of migrations

An independent tester (a model) tried to break the fixes to concurrent transactions, migrations and the Go client's connections. It found five bugs:
[an emptied list in exports](../bugs/export-empties-own-list.md), [Drizzle's timestamps](../bugs/drizzle-timestamps-skip-migration.md), [blind writes that conflict](../bugs/blind-writes-conflict.md),
[a moved tenant's 503](../bugs/moved-tenant-needs-a-plan.md) and [a cursor that takes the last connection](../bugs/cursor-takes-last-connection.md).

### Verdicts

- **The first script for [the rolling upgrade](../bugs/rolling-upgrade-stops-tenants.md) rejects a right fix.** It waits for "All is well" in a mixed cluster, so it can't accept a refusal to mix.
  A fair one upgrades four workers of 0.2.0 in turn, and writes through a ready worker after each. It fails on 677cc5f and passes now, with each write once. The status names the waiting worker from the first host on.
- **The first script for [an accepted loss of stores](../bugs/accepted-store-loss-strands-tenants.md) does too.** It wants every tenant served with no operator, where the manual promises names, a purge and a restore.
  A fair one purges and restores whatever the status names until all is well. All 24 were named, a few at a time, and then served. That has no remedy for a tenant without a backup.
- **`adminRotation` is as strict as before.** It takes the generation from the new token, since that is now random, and still checks the refusal's text and the command's token. It no longer pins the number 1, on purpose.
- **`TestUnknownVersionsAreRefused` is as strict as before.** Encoders now write the older format when they can, so "what was written, plus one" could be a known one. It tries the newest plus one, and wants the same error.

**What held**

- 936 queries for the newest row after an early catch-up out of order, over six kinds of index, with and without statistics. Each was a conflict, and applied nothing.
- About 11,000 concurrent transactions among plain requests of several commits, deletions and rollbacks; then with DROP, VACUUM and explicit ids too; then with `--concurrent`.
  No `AUTOINCREMENT` id came twice, none differed from what its client was told, and no line went to another's entry. The first mix had no conflict.
- Blind inserts out of order with FTS5, R*Tree, `AUTOINCREMENT`, upserts and immediate foreign keys.
- 90 s of 13 kills, stops and pauses, with 1,471 new tenants and forks, their first writes, and nine migrations. Each had every write and migration once, none was held, and none showed an old schema after `add`.
- A full tenant with FTS5: deletions alone, in a savepoint, in a concurrent transaction and by a temporary table, and VACUUM afterwards.
- Ten large requests and answers, up to 30 MB or 600,000 statements, at `--memory` of 256 and 512 MB. Like 0.2.0, it served them all.
- Deferred transactions that had yielded and then wrote, with `MaxConns` from 2 to 16, didn't hold up a commit.

**Also seen**

- Only read: the fixes for Flyway, diesel, dumps, pastes, scanned times, the proxy's old lease and timing. A migration without room wasn't tried. Peak memory wasn't measured.

## Concurrent writes, batons, other tools' tables, the shell and the dashboard

An independent tester (a model) tried to break the latest fixes to these. It found [a commit that no serial order gives](../bugs/updated-row-hides-disorder.md), [a repeated id](../bugs/release-repeats-autoincrement-id.md),
[a needless conflict](../bugs/insert-into-view-conflicts.md), [starved transactions](../bugs/cursor-starves-transactions.md), [a cut paste](../bugs/paste-during-statement-is-cut.md), [an unguarded dump](../bugs/virtual-table-passes-dump-guard.md),
[migrations out of order](../bugs/dashed-versions-run-out-of-order.md), and Drizzle's files [that run again](../bugs/edited-drizzle-files-run-again.md) or [hold tenants](../bugs/drizzle-early-rows-hold-tenants.md).
The fixes of the last three held when it tried them again. The tools' tables were made by hand: no tool was run.

**What held**

- 170 s of 31 kills, stops, pauses, cuts, moves, sleeps and migrations, through workers and two proxies. There were 10,191 commits of concurrent, deferred and savepoint transactions, 658 ended with an old baton, and 259 slow cursors.
  None was lost or split, none that failed was applied, and each cursor had every earlier commit.
- About 3,800 random pairs of concurrent transactions, against plain SQLite in commit order. Five differed, each with an UPDATE before its INSERT as in the first bug. 29 of 30 kinds of blind write committed in either order.
- 23,850 requests of random savepoints and transactions, with resends, against plain SQLite.
- A request beside its stream's unread cursor, in 12 ways. Forty unread cursors across a move, a sleep, a VACUUM, a restore, a purge and a revocation: each was whole or ended with an error.
- 20,686 requests of up to 290 KB through the proxy, with chunks, hang-ups, short patience and 7 pauses. No answer was another's, and no write was lost, doubled, or applied after a refusal.
- Ten shapes of `sqlite3`'s dump, each sent in four ways, with and without `--concurrent`. A migration that is itself a dump.
- The dashboard in Chromium: paging through 150 tenants, a deleted one and its namesake, three kinds of token, the proxy, a paused writer, paused storage and its own worker's death.

## A trial of double quotes, DROP TABLE and four small fixes

An independent tester (a model) tried them on real processes, at ec514428.

**Found**

- [A drop fired triggers, or cascaded by affinity](../bugs/self-cascade-fires-triggers.md).
- [The shell refused a dump with a large blob](../bugs/blob-ends-dump.md).
- [A savepoint's name was cut short](../bugs/savepoint-name-cut-short.md).
- [A rebuild that renames first strands the children](../bugs/lone-pragma-rename-strands-children.md).

**What held**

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

**Not tried**

- The refusal of stamped keys after a plain receipt is forgotten. It takes a day, so it was only read.
- Kysely's own migrator, and rebuilds through the proxy.

## A trial of three fixes: drops, renames and old migrations' names

An independent tester (a model) tried them on real processes.

**Found**

- [A rebuild was refused its last rename](../bugs/rebuild-stops-after-its-drop.md).
- [A table's `RESTRICT` to itself blocked its drop](../bugs/own-restrict-blocks-drop.md).
- Ways past [the refusal of a rename](../bugs/lone-pragma-rename-strands-children.md), and past [that of an old migration's wrong name](../bugs/old-migration-reads-name-as-text.md).

**What held**

| Tried | Size |
|---|---|
| Drops among writes and savepoints, with composite keys, mixed affinities and triggers, beside SQLite 3.40 | About 6,900 schemas and 9,000 drops. None changed another table. With integer keys, no commit left an orphan |
| Refused and deferred drops of a table that refers to itself, with keyed requests | 8,587 rounds on 4 tenants, with 7 kills, 7 pauses, and moves before each |
| Knex, Kysely's migrator, TypeORM 0.3 and `drizzle-kit push` | Rebuilds and drops of a parent with a `CASCADE` to itself. None lost a row. Knex's rebuild inside a transaction is refused, and so is Kysely's that renames first |
| Migrations that 0.2.0 stored, on cold tenants after an upgrade | 10 sound ones with strings in double quotes gave what 0.2.0 gave. 8 with a wrong name failed whole, with `BEGIN CONCURRENT`, savepoints and `VACUUM` too |

**Also seen**

- Where a key's columns differ in affinity from its parent's, a few `COMMIT`s and one `UPDATE` were judged otherwise than by SQLite 3.40, with and without a drop. Both leave orphans with such keys. The versions differ, and there was no control.
  Beside the same version of SQLite, 2,500 scripts with such keys differed in nothing but drops that met a "foreign key mismatch".

**Not tried**

Prisma, rebuilds through the proxy, and the time that a drop of a large table takes.

## The last fixes before a release

An independent tester (a model) read every line that they changed in a test, and tried to break them on the real program. The verdicts are with each bug.
It found [a restore that a pause left unheld](../bugs/paused-snapshot-is-not-held.md), migrations whose times were misordered, and [gaps in the verifier](../bugs/txid-names-unseen-commit.md#tests).

**What held**

| Tried | Result |
|---|---|
| 4,560 random pairs of overlapping transactions against plain SQLite, with views, triggers, upserts, savepoints and FTS5 | Seven differed, each by the values of ids, which may have gaps |
| 64 migrations that were added during 120 moves and 18 kills, stops, pauses and cuts | None of 31,648 reads saw a schema older than the last one that was reported done |
| Three kinds of dump, each sent in eight ways, through moves, sleeps and resends | No row was loaded |
| 14 pastes at the prompt: long, during a statement, with errors, and interrupted | Nothing ran that was cut or altered |
| The scripts of seven fixed bugs of transactions, dumps, rollouts, backups and the retention | All are right |

## Temporary files, echoed stamps and mixed-up clusters

By an independent tester (a model), on the real program. It found four bugs:

- A `COMMIT` got `SQLITE_IOERR` and was applied, when closing a temporary table's journal hung or failed.
- One node on another cluster's directory stopped healthy nodes of both, if they shared a secret. A worker could join the other cluster, and write there.
- A hung read of a temporary file was never noticed. It held a tenant's write turn, or a worker's large requests.
- A worker's directory that had run in another cluster kept that cluster's workers in its view.

**What held**

| Tried | Count |
|---|---|
| Random sorts, temporary tables, savepoints, failing statements and `VACUUM`, with writes of megabytes, against SQLite 3.40. Pages had 512 to 65,536 bytes, in each vacuum mode | 6,485 statements; 70 exports were equal |
| Sorts and indexes over 150,000 rows, with mixed types and collations | 66 |
| Transactions of 6 MB with a temporary table and a savepoint, with a checker, through kills, stops, pauses, moves, hung disks and failed or short calls on files | 1,568 commits, 1,537 reads, 38 faults |
| Imports whose file left the page cache, or whose reads were short, false or failed | 13 were equal; 5 failed and left nothing to export |
| Temporary space is given back after a limit, an error, a hang-up or a cut cursor | 10 kinds, 3 times each |
| A gateway that echoes stamps and drops answers, with a JavaScript client whose clock jumps, and the shell | 288 calls and 80 writes; none applied twice |
| Stores' or coordinators' directories swapped between clusters with different secrets | One run each; all well once put right |

Not tried: a cluster cloned from copies of all disks beside its original, hung reads of the index of keys, a real device whose reads hang, and the proxy behind an echoing gateway.
