# Trials of clients, cursors, keys and the proxy

These use the stock clients, the ORMs and Paddock's own clients, mostly under faults. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## Stock clients, Hrana, keys and the proxy

By an independent tester (a model).

**Not tried**

The quotas of receipts, the expiry of plain keys after 24 hours, wrong clocks, partitions, 1,024 calls at once on a shared connection, TLS, Prisma, Kysely and drizzle-kit.

**What held**

- 18 minutes under 190 kills, stops, pauses, moves and sleeps, with a checkpoint a second, through workers and two proxies. Keyed requests were sent up to three times at once.
  There were 37,262 keyed writes, 35,581 later resends (824 rightly got `KEY_EXPIRED`), 26,387 transactions, 7,595 echoes of values up to 2.5 MB, and 4,360 cursors.
- 27,542 transactions of `@libsql/client`, Drizzle and `@tursodatabase/serverless`, through proxies or `retryingFetch`, under 92 faults and changes of limits. The application ignored
  its statements' errors. No half committed, and no one-request transaction failed.
- About 29,000 calls on shared connections, with interrupts and short patience. No refused call applied.
- 1,500 `describe` requests on tenants with differing schemas, and 2,255 invalid blobs.

## ORMs' own tools, TLS, a proxy's clock, the shell and the dashboard

An independent tester (a model) followed the manual from a fresh clone, and then ran the ORMs' own tools. It found:

- A quoted name of a missing column is read as text, so a migration by drizzle-kit overwrites a renamed column with its name. libSQL on a file refuses it.
- `prisma db push`, and a rebuild in Kysely's migrator, empty child tables: their `PRAGMA foreign_keys=OFF` ends with its stream.
- One worker's expired certificate fails requests that the others would serve.
- Small faults of the shell with CR line ends and in `.schema`, of `verify` with several URLs, and of `dev` with TLS.

**What held**

| Tried | Result |
|---|---|
| The quick start, the JavaScript example, and the examples of docs/applications/go-client.md | They work as written |
| 23,162 operations of Prisma 7.10 and Kysely 0.28 over TLS, by proxies, `retryingFetch` and workers. 130 events: kills, stops, pauses, moves, sleeps, 17 migrations, and jumps of a proxy's clock | None was lost, doubled, split or stale, and none that was refused applied. The checker caught a planted loss and a planted half |
| 2,572 keys over 13 minutes through the proxy, most of them stamped by the client | 1,831 resends got the first answer or, from 10 minutes on, a refusal. None ran twice |
| 128 random changes of schema by drizzle-kit, through `migrate` of the client and of Paddock, against libSQL | They differ only as documented: a new default changes no row |
| `prisma migrate deploy` (6.16), and Kysely's migrator up and down | They work |
| TLS: hang-ups, 400 stalled handshakes, an export and import of 60 MB through the proxy, renewals | Nothing wrong |
| 34 variants of a script and a list of hosts; the prompt across a failover | Nothing wrong but the above |
| The dashboard in Chromium, with workers, stores and coordinators killed | It was right, or said that it was out of date |

The proxy's wrong clock came from a patched build, which shifted only its stamps.

Untried: cut links under the ORMs, and Prisma 7's migrations, whose engine isn't on npm.

## Cursors, clients' clocks and pauses, and the order of migrations' files

From an independent tester (a model). It found two ways past `--memory` ([at the writer](../bugs/cursors-pass-memory.md), [at a forwarder](../bugs/forwarded-cursors-pass-memory.md)), migrations [out of order](../bugs/glob-runs-ten-before-two.md)
or [left out](../bugs/nested-folder-is-skipped.md), and needless failures: of [a cursor](../bugs/cursor-hits-result-limit.md), [a paused client](../bugs/paused-client-cuts-its-cursor.md), [a woken proxy](../bugs/woken-proxy-opens-transactions.md),
[a wrong clock](../bugs/fast-clock-fails-nested-transactions.md) and [a `sql.Conn`](../bugs/failed-commit-ends-conn.md).

**What held**

| Tried | |
|---|---|
| Over 11,000 acknowledged writes of the Go client, its driver, `libsql-client-go`, `@libsql/client`, Drizzle and `@tursodatabase/serverless`, by workers, proxies and `retryingFetch`. About 110 faults: kills, stops, pauses, cuts, moves, sleeps, paused and killed proxies, clients paused for up to 65 s, revoked and expired tokens. Clocks jumped by up to 400 days | None was lost, doubled or split, and none that failed was applied |
| 660 cursors of 10 MB beside 5,000 commits and 61 faults, 35 of them after slow proofs, through every worker and the proxy | 512 were whole, of one commit, fresh and with the right txid. The rest failed visibly |
| A token that expires while its request's body travels | 401 |
| A cursor that outlasts `--idle-after`; a proxy paused for 10 s under one | Whole |

Not tried: a proxy with a wrong clock, a pause of over 10 minutes, links with real delay (the machine has no `netem`), TLS, Prisma and Kysely.

## Late fixes of cursors, restores, listings, logs and clients

An independent tester (a model) read these fixes, and tried them on real processes. Four bugs had come with them, and are fixed: cursors that [waited for each other](../bugs/cursors-wait-for-each-other.md)
or [stalled neighbours](../bugs/slow-cursors-stall-neighbours.md), [limits without their scope](../bugs/import-sets-limits-without-scope.md), and [a restore without a template](../bugs/restore-without-template-breaks-tenants.md).

**What held**

| What | How much |
|---|---|
| Cursors of random steps and transactions under a small `result_bytes`: their rows, batons and writes against a model. Only those with a write or `BEGIN IMMEDIATE` met the limit | 12,100 |
| Forwarded cursors and exports, against the writer's own | 120 and 2 |
| The Go client, its driver, three stock clients, `retryingFetch` and proxies, with clocks that jump, and a `sql.Conn` that goes on after a failed `Commit` | 5,654 acknowledged writes, 49 faults |
| `restore-cluster` with a paused worker, or with the command killed and nodes emptied, paused or cut off | 9 restores |
| SQL, show, delete, export, move, undelete and refused creations on names that a restore has yet to fill. Only a purge of a reserved name stops it, as documented | Once each |
| A restore without a template brings back a fork of its tenant, and an undeleted one | Once |
| Short pages of a versioned bucket that takes 300 ms to answer, and its backup | 570 names, many a prefix of another |
| A worker whose log isn't read: each line is written or counted, and it stops on SIGTERM | 6,000 calls, none over 0.3 s |
| `migrate add` again, on files that the earlier program had added in another order. None ran twice | Two folders |

## Trying the fixes of clocks, drains, hung disks and restarts

By an independent tester (a model), on the real program. It found no bug.

**What held**

| Tried | Count |
|---|---|
| Random requests of several statements, replayed in SQLite, with those after `SQLITE_BUSY` | 33,365 statements; 4,867 keyed resends |
| Of those, requests that were refused for their stamp, and sent again with a new key | 111 in a 200; 502 in a 504 |
| The same in pipelines and cursors, with `RELEASE` or `COMMIT`, through any worker | 22 committed once. 3 whose writer was killed between the sends were lost whole, and said so |
| Go clients whose clocks jump several times a second, with a checker, through kills, stops, pauses, cuts, moves and a paused proxy | 4,469 acknowledged writes, 31 faults |
| A used key with another time, a time in 0.2.0's spelling, and a `sql.Conn` after each kind of failed `Commit` | Once directly, and once by the proxy |
| A worker that is paused for 8 s, or for 40 spells of 0.3 s, doesn't blame its disk | 1 run |
| With every worker's probe held for 20 s, small writes go on and no lease moves. Large ones get 503, as before | 1 run |
| Without coordinators, a drain outlasts restarts and can be undone, and a stop drains nobody | 6 steps |
| Three coordinators that are killed or wiped, some again while they join | 23 rounds; all well within 10 s |
| All workers paused for 6 s as they start | 4 rounds; all served within 0.5 s of waking |

Not tried: reads that hang, a store on another cluster's directory, a disk that is really saturated, and the JavaScript client.

## Snapshots, keys on the disk, the proxy's answers and shares of cores

From an independent tester (a model). It found [a wrong txid](../bugs/failed-write-moves-txid.md), [streams that kept their room](../bugs/rolled-back-streams-refuse-transactions.md)
and [a statement that starves](../bugs/own-queries-starve-long-statement.md).

Not reached: a worker that says it is crowded. The smallest held just under 40,000 tenants.

Not tried: a hung disk under the index of keys or the proxy's files, receipts of workers' keys from 0.2.0, and migrations that are refused room together.

**What held**

| Tried | |
|---|---|
| 7,300 reads in transactions of up to 20 s, and 61 exports, against a model by txid. Beside them 5,800 writes, 202 restores, 48 `VACUUM`s, 10 moves and checkpoints every 1 or 2 s, in 128 to 256 MiB | All equal |
| 1.42 million keys with `--memory 128MiB`, and 9,500 repeats. The index's file was overwritten and cut, the tenant moved and slept, and all disks filled | None applied twice |
| 736 keys that 0.2.0 stored, in the log and in storage, each repeated three times after the upgrade | The first answer and txid |
| The proxy with 380 MB unread, its files damaged, and 2,855 answers while writers were killed and paused | Each was whole, or broke off visibly. No file stayed open |
| Revoking 32 tenants whose files were lost or damaged, some with settings in the log, then killing all workers and putting the files back | Old tokens stayed dead, and data and limits were kept |
| Migrations by `UPDATE`, `CREATE INDEX`, `VACUUM` and a temporary table, with all disks full | Each failed within 13 s, and its tenant served |

## Answers on the disk, reports of page reads, and restores before a first migration

By an independent tester (a model), on the real program. It found one bug: [a slow disk delays resends](../bugs/slow-disk-delays-resends.md).

**What held**

| Tried | Count |
|---|---|
| 8 clients sent requests that rolled back, with answers of 2 to 960 kB, to 40 tenants of one worker, and sent them again. The worker's disk was filled, frozen or slowed, the file of answers was damaged or failed a write, or tenants were moved and put to sleep | 10 runs, and over 20,000 resends. Each got its first answer, or `STREAM_EXPIRED` after damage or a change of writer. No rolled-back row appeared, no acknowledged one was lost, and a neighbour's transactions were never refused. The file closed once all tenants slept |
| A query, a cursor and three kinds of write read 30 cold rows from stores 100 ms away. The writer was paused for 0.8 s first, and then in some runs killed or stopped, or the stores hung | 25 requests. The pause alone failed none, hung stores were given up after 8 s, and no write applied twice |
| `backup restore` of 60 tenants with sound, dropped, stray and unreadable lists, or golang-migrate's table: to the same cluster, to another, and from a past commit | 180 restores. None took a migration that its source didn't |
| The same, from each commit of tenants that 0.1.0 and 0.2.0 had migrated or restored | 29 restores. None took a migration twice |
| `retryingFetch` with wrong clocks, behind a gateway that drops answers and adds, repeats, replaces or strips the stamp | 240 calls. None applied twice or in part |

Not tried: a real device that is slow, a purge's erasure of kept answers, page reads through the proxy, and a delayed rehearsal.

## Suspicions of a wrong answer

A developer (a model) read the code behind each lead that might have altered data or answered wrongly.

| Suspicion | Verdict |
|---|---|
| A replica keeps rows that an old copy of storage lacks | [It did, and is fixed](../bugs/replicas-keep-rows-that-an-old-copy-lacks.md) |
| The shell misses a paste whose opening mark comes in parts | It waits for the whole mark. `TestTheEditorRunsOnlyWhatWasTyped` gives it one byte at a time |
| A CRLF script with one last LF fails after its statements have applied | It does, on purpose. They were stored as from any CRLF file, and the error says so, since the late LF puts that in doubt |

## The rule for PRAGMAs, and the table of clients

By an independent tester (a model), on the real programs of 0.5.0 and 0.6.0. It read the code of [the rule](../pragmas.md) and [the table](../refused-clients.md) against the manual, and then used real clients.

**What it found**

| Find | Now |
|---|---|
| `migrate()` of `@tursodatabase/serverless` 1.4.0 cascaded | Refused |
| Versions 0.2.4 to 1.2.3 passed their refusal from their second call on, or from a `prepare()`. They then swapped arguments, cascaded and committed half of a batch, and `upgrade finish` could miss them | Refused, and noted |
| Version 1.4.1 swapped the arguments `"?2"` and `"?1"` | Refused |
| Version 1.4.1 stored NULL for a large `lastInsertRowid` that Paddock had left out | The insert fails, and is undone |
| [A schema tool's rename under `legacy_alter_table` left children with no parent table](../bugs/tools-legacy-rename-strands-children.md) | Refused |
| An `ON` inside the script's transaction, or a script that failed, left keys off for the next user of our driver's pool | The first is refused, and the second closes the connection |

**What held**

| Tried | Result |
|---|---|
| Prisma, Drizzle, Kysely, Knex, goose and Atlas rebuilt a parent table, while the tenant moved in the middle of the run: from 0.5.0 to 0.6.0, back, and within 0.6.0. Drizzle's rebuild is one request, so it had no move | In 141 runs no child row was lost. Every run within 0.6.0 rebuilt its table. One that changed release often failed, at times between its `DROP` and its `RENAME`, with the rows in its new table |
| A note of 0.5.0 met a move, a failover, two sleeps, a restore and a roll-back | It refused the cascade each time, until the operator cleared it. A fork has none, as the manual says |
| 18 spellings and scripts of switches, and a tool's cascade by an update, a trigger, or a concurrent transaction's replay | No cascade |
| Both kinds of token for schema tools, on 11 other calls, on another tenant, and after a tenant's token expired or was revoked | They reached only SQL |
| `libsql`, both kinds of replica, `@tursodatabase/serverless` and both releases' shells, through a worker and both releases' proxies | Each refusal reached the user |
| `@libsql/client` 0.3.6, 0.5.6, 0.14 and 0.18, `@libsql/hrana-client`, `@libsql/sqlite3` and Knex, over HTTP and WebSocket | None was taken for a refused client |
| `upgrade finish` after calls of refused clients, and a kill of every worker | It named them, and went on once each had a decision. `clients allow` outlasted a roll-back |
| 25 programs on a pool of `libsql-client-go` | No lone `BEGIN` was dropped in silence. Two correct programs [had one call refused](../bugs/go-pool-refuses-one-correct-call.md) |
| `retryingFetch` with a tool's token, and a writer that was killed after the `OFF` | The cascade was refused, and the rebuild kept its children |

**0.6.0 against 0.5.0.** A script drew conversations of pipelines, cursors and WebSocket messages, with stored SQL, conditions, resends, moves and sleeps. Some had three concurrent streams, or a pinned one with switches.
It sent each to both releases, and compared the statuses, the answers and the tables. Apart from batons, `replication_index` and the advice in two messages, 11 of 7,500 conversations differed, in two ways.
A pinned stream leaves no note, and a hand-written batch is [taken for `libsql-client-go`](../leads/clients.md) by other signs than before. The last 2,400 ran after the engine and the request's path had been restructured, half of them through each release's proxy. They left out that batch, and none differed.

Not tried: a gateway in front of `@tursodatabase/serverless`, `go-libsql` and Python's clients, the restore of a cluster in the middle of a tool's run, and Prisma's and Atlas's files of migrations.
