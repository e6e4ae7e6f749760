# Trials of deploying and upgrading

These start, grow, upgrade and mix up clusters, as an operator would. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## Deploying, disasters and backups

By an independent tester (a model).

**What held**

Most ran on fleets from `fleet plan`, under keyed inserts that each checked the count of rows.

- Growing from three hosts to six, replacing four in turn at new addresses, removing their workers, and full stops with stale and fresh configurations.
- Adding two groups while hosts were killed, paused and emptied, with backups, checks, exports and prunes throughout.
- Losing each of three racks, moves and drains: no standby shared its writer's domain.
- A new secret: old tokens ended, and data, idempotency keys and backups went on. Clients' TLS, its renewal, and wiped coordinators.
- A new cluster on the bucket, with old, new and mixed workers' names. Two lost stores of the first and of a later group. An old copy, followed by failovers.
- The changelog's upgrade from 0.2.0 after a kill, with two groups, deleted tenants and old snapshots, and then `restore-cluster`. Kills in a mixed cluster lost nothing.
- Runs interrupted twice over 3,200 tenants, with purges, namesakes and prunes in between, and then restored and compared.
- Purges during a move of slots, with a store killed: no store's disk had the content a minute later.

### Changed tests

| Test | Verdict |
|---|---|
| `TestCallsThatNeedACheckpointGiveUpOnSilentStorage` | As strict. Only its set-up changed |
| `TestATenantThatNobodyCanTakeOverSeldomTroublesItsHomes` | Stricter in its counts, but narrower: it no longer runs the router's loop. `TestARequestPausesBetweenItsRounds` now does, and fails if the pauses are ignored |
| `TestAForkOutlastsItsSourcesIdleTime`, `TestASlowTargetHoldsUpNeitherItsMoveNorOtherCalls`, the verifier's 409 for moves | Stricter |
| The trials of roll-backs and of overload | Stricter: no tenant is excused, the first now runs with the tag `long`, and the second bounds the wait |
| The trial of a deposed writer's flush | As strict. With every safeguard on it fails if any tenant needed consent |
| `TestEveryFaultOnEveryRole` | The same faults. It skips the new stops, which have a trial of their own |
| The backup's end-to-end test, the driver's times, the roll-back's count of commits | As strict, for behaviour that changed on purpose |
| Later edits to `movingin_test.go`, `replaced_test.go`, `revoke_test.go` and `rollback_test.go` | Renames, a changed message and added checks |

These were judged by reading, without breaking the code to see them fail.

## Upgrades from 0.1.0 and 0.2.0

By an independent tester (a model), with the real releases' programs. One find: [a keyed call with a time](../bugs/upgraded-client-respells-keyed-time.md).

**What held**

In 33 upgrades under keyed load, on one group of stores, two groups and S3, all 53,157 acknowledged commits were there, as were 13,200 sampled receipts and 2,640 points in history.
Tokens and revocations held, and each migration ran once. Most were checked again after another kill, and from storage alone.

- Stops: kills with commits in the logs, SIGTERM, a worker already dead, a rollout to 300 tenants, and kills during the first starts.
- Orders: stores before or after the workers (from 0.2.0), coordinators dead or paused, one worker upgraded alone, and one that came back on 0.2.0.
- Disks: one worker or store empty; and two workers, two stores or a later group empty at the first start, and then given back.
- 0.2.0's backups, in a directory: restores of tenants and clusters, further runs to the same place, and pruning. Old files expired under a retention of 1 s.
- 0.2.0's Go client, JavaScript package, proxy, batons and 33 commands. Its migration files in 15 layouts were left alone by a second `add`.

**Also seen**

- `roll-back` names, and leaves, tenants that took the migration under 0.1.0, a few that were taking it as 0.2.0 was killed, and one that 0.2.0 had restored.

Not tried: backups in a bucket, a versioned bucket, your own etcd, tenants of gigabytes, damaged logs of version 1, and a move of slots that is certainly under way at the kill.

## Upgrades with large tenants, buckets and backups

By an independent tester (a model), with the programs of 0.1.0 and 0.2.0. It follows [an earlier trial](#upgrades-from-010-and-020), and found no new bug. Like that one, it saw that [a restore held an unused tenant](../bugs/restore-holds-unused-tenant.md).

**What held**

In 30 upgrades, with 80,362 acknowledged writes, every row was there, as were 80,045 resent keys' answers, and 13,240 exports at a txid or a time. Each tenant under load had a mirror in a local SQLite.

- Clusters: one and two groups of stores, and SeaweedFS; TLS with an authority of its own; a tenant of 1.16 GB; 1,500 open tenants on workers of 512 MiB; recycled log segments; history that expired before the upgrade, or after.
- Stops: a kill during a rollout, SIGTERM, a kill just after `add-stores`, kills during the first starts, an empty worker and store, and one damaged log of version 1.
- Orders: 0.1.0 to 0.2.0 to this release, stores left on 0.2.0, one worker upgraded alone, and a start of the earlier release on upgraded disks.
- Migrations: after random restores and forks, 1,992 forks at earlier txids each ended with every migration once.
- Backups: 0.2.0's, in a directory and a bucket, were checked, continued, pruned and restored. So were a run and a `restore-cluster` that 0.2.0 left halfway.
- 0.2.0's Go and JavaScript clients wrote 15,760 rows while a writer was killed, each once.

### What `e2e/testdata/released` lacks

It listed many [formats](../../docs/internals/formats.md) that no archive had. [Most are now saved](../released-data.md#later-archives). These are left:

| Where | What | Why not |
|---|---|---|
| A bucket | A head of format 1 | Only an earlier release's program writes one |
| Heads | A reserved tombstone | It takes a `restore-cluster` that is unfinished, and so a cluster of its own |
| A worker | `owes` | It takes a damaged log, and a kill before the tenant has a new lease |
| A worker | `files.index` | It is a cache, which is left out |
| Others | A backup's `progress`, and a fleet's plan | The first takes a run of 30 s. The second is no part of a cluster's disks |

**Also seen**

- `roll-back` left 29 of 45 tenants that had been restored and forked under 0.1.0, and 15 of 58 from 0.2.0, and failed. They kept each migration once.

Not tried: your own etcd, a versioned bucket, and running hosts from an earlier release's plan.

## Upgrades, and restores mixed with keys and migrations

An independent tester (a model) ran real processes, and checked every answer against a model of each tenant's rows, history, keys, tokens and migrations.

It found that [distant stores outlast the check of flags](../bugs/distant-stores-outlast-flag-check.md), and that [a list is believed beyond the count's history](../bugs/forgotten-count-trusts-list.md).
After the first one's fix, the stray worker served nothing at 100, 200 and 300 ms, in one run each.

**What held**

| What | How much |
|---|---|
| Upgrades from 0.1.0 and 0.2.0 under load, on stores and on SeaweedFS, with commits in the logs. Stores went first, last, with the workers, or a host at a time | 16 runs, with 35,388 keyed writes and 24,560 calls of 0.2.0's Go and JavaScript clients. Each applied once |
| Going back. A worker that was upgraded alone, and had only waited, ran 0.2.0 again. On upgraded data the earlier release answered no read, and harmed nothing | The 10 runs from 0.2.0, and all 16 |
| 0.2.0's backups, in a directory and a bucket, restored as single tenants and as a cluster on the other kind of storage | 10 runs |
| Random forks, restores, undeletes, exports, imports, backups and roll-backs among kills. Some runs also had migrations applied by hand, skips and changed lists | 10 runs of about 100 s, and 12 shorter ones across an upgrade |
| Restores racing with plain and concurrent transactions, migrations, kills, pauses and moves. An export of every txid had to follow from the one before | 15 runs, with 9,021 txids, 1,304 restores and 711 forks |
| Pages of 512 bytes to 64 KiB, each vacuum mode, FTS5 and R\*Trees through the same tools, against plain SQLite | 7 runs, 2 with a retention of 8 s |
| [Failed starts](../bugs/failed-start-forgets-log-damage.md) on three logs that were damaged alike, in seven ways | 36 runs with 155 failed starts. Each tenant waited, or had every row |
| A coordinator that moved while hosts restarted in turn, with the third worker running or down | One run each. No write was refused or lost |

**Also seen**

- A restore's own txid may be above its `undo_txid` plus one. The txids between had the same content.

Not tried: several groups of stores, a versioned bucket, your own etcd, and power cuts during an upgrade.

## First starts, kept answers on a slow disk, tried renames and forgotten counts

By an independent tester (a model), on the real program, in a quarter of an hour. It found no new bug.
It did show [a form of an open one](../bugs/new-worker-founds-second-cluster.md) that was known only from reading.

**What held**

| Tried | Count |
|---|---|
| A cluster's first start, with the coordinator up to 80 s late, and nodes started in random order, killed and paused | 23 runs. Each became well |
| A new worker met first-group stores that lacked their mounts, while other workers ran. The coordinator was up, down, paused or some seconds late. Some runs had a spare or an added group | 16 runs. None founded a cluster, and each became well once the stores had their directories |
| With the coordinator down: an emptied worker on the right stores, and upgrades from 0.1.0 and 0.2.0 | 5 runs. The workers served without it |
| Resends of kept answers, while their file's reads or writes were slow, a write failed, it was damaged, the disk filled, or tenants moved | 6 runs, and about 17,000 resends. Each got its first answer or `STREAM_EXPIRED`, within 9 s. No rolled-back row appeared, and no acknowledged one was lost |
| Resends of requests that commit in part, while reads of that file were slow | 12 requests. Each got its first answer at once |
| Renames of plain, FTS5 and R*Tree tables after a lone `legacy_alter_table`, among savepoints and deferred keys, compared with plain SQLite | 757 scripts. 649 agreed. The rest were refused, each for a view that does read the table |
| Forks, restores and exports of points before and within the count's last 128 changes, released with the true `--has` | 70 cases. Each took every migration once |
| Sound migrations of 0.2.0 with text in double quotes, near the forms that are now refused | 8 scripts. Each gave 0.2.0's result |

Not tried: a first start on S3, with three coordinators or with an outside etcd; and backups and undeletes of forgotten content.

## New workers' flags, unheld leases and recalled views

An independent tester (a model) tried 991d4df0, 6d85e93a and 088c1c45 on real processes, as they stood at 34487736.

**Found**

The [first](../bugs/foreign-directory-joins-two-clusters.md) and the [last](../bugs/foreign-flag-joins-two-clusters.md) are fixed.

| Commit | What happened | Runs | Control |
|---|---|---|---|
| 088c1c45 | Two workers started on copies of a running cluster's directories, with its secret and their own coordinator. Each took the other as proof, and dialled a recalled worker. Their healthy namesakes exited | 3 of 3 with two directories copied, and 3 of 3 with every worker's and store's | None exited with the commit before, with one such worker, or with no worker left to recall |
| 088c1c45 | Two workers of three were down while the coordinator moved. Both were still forgotten, since no second worker could vouch for them. The status did say "Not redundant" | 1 of 1 | Both are listed if the coordinator keeps its address. With one down, it is listed |
| 991d4df0 | A new worker's `--stores` named relays, 200 ms each way, and the stores restarted between its two looks. It took them for a second cluster, and kept refusing | 5 of 36 starts | 0 of 45 with no restart |

**What held**

- No new worker was refused in 71 starts behind relays of 0 to 300 ms, half of them as one store restarted, or in 55 as stores moved or one was replaced.
- Three backups each took 150 tenants that had no standby, in about 1 s. Their writer was wiped, down or removed. Every row was restored.
- 45 backups succeeded under writes to 12 tenants, while workers were killed, paused and wiped. The five slowest were restored, and had every row confirmed before they began.

**Not tried**

- All looks at a store share 1 s, so by reading, a wrong flag goes unnoticed if the stores are far away.
- A backup of an unheld tenant on S3, amid a migration, or with the workers at their limit of open tenants.
- Whether the joined clusters of the first find can exchange commits. The original's tenant was unchanged where we looked.

## A trial of the late fixes to links, cached views and certificates

An independent tester (a model) ran real processes: three workers, three stores and one coordinator. Nothing was lost, doubled or answered untruly.

**Found**

Neither showed in a build from before these fixes.

- With the stores 100 ms away each way, forwarded SQL that was reading a few dozen pages from storage got 504 at 9.5 s. Sent to its writer, it got 200 after 18 s. By reading, neither a rehearsal nor fewer than 64 page reads in one step made a report.
- After the only coordinator had moved and every other node had restarted with its address, a worker that was down left the list of nodes, and `status --wait` passed.

**What held**

| Tried | Size |
|---|---|
| Histories on links of 1, 3 and 8 Mbit/s and 1 Gbit/s, under kills, pauses and TCP resets. Every 200 applied once, no 503 or 429 applied, no transaction was split, and no read was stale | 4 runs of 90 to 100 s, 38,648 operations |
| Slow work on lagging links: waits for cores and for memory, long SQL, large commits and answers. The longest waits were 12 s, so few passed the limit | 116 requests |
| S5: a paused store, a namesake on another cluster's directory, restarts of its peers, and then the old process wakes. It exited wherever a real replacement had run. After only the namesake and a restart of both peers it rejoined, with the data right | 4 orders, once each |
| One worker's expired certificate: imports, exports, forks, transactions and other commands, directly and through the proxy | 236 commands |
| The case of the half-open handshake | 8 bursts of resets |

Not tried: a forgotten worker that is only cut off, during a key's retirement or an upgrade; `--etcd`; later groups of stores; S3.

## Revocations and mended migrations

By an independent tester (a model).

Tried with no find: 83,000 writes against 350 revocations of three kinds, under kills, pauses and cuts; tokens and eight kinds of migration file through an upgrade from 0.2.0;
a restart with a clock a day slow; a transaction through a worker that hasn't enrolled; a cursor whose token is revoked; six FTS5 templates.

## A rebuild under new names

By an independent tester (a model).

Tried with no find: after a rebuild under new workers' names the status names the tenants that were open (`TestAfterARebuildUnderNewNamesTheStatusNamesTheTenantsThatWereOpen`).

## Earlier bugs, after the redesigns

By an independent tester (a model).

We ran the reproductions of 163 earlier bugs again, after the request's path, the proxy, wakes, the stores and the restore had been redesigned. None of those bugs is back.
Four failed or ran out of time at a load of 200 on 20 cores, and passed when the machine was quieter. One of them was the 2,000 `Transact` calls at once on one tenant, of which 590 then got `OVERLOADED`.

Not tried: `backup restore` of a tenant of over 10 GB.
