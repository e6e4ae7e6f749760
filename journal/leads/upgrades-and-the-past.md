# Upgrades, and restores mixed with keys and migrations

An independent tester (a model) ran real processes, and checked every answer against a model of each tenant's rows, history, keys, tokens and migrations.

It found that [distant stores outlast the check of flags](../bugs/distant-stores-outlast-flag-check.md), and that [a list is believed beyond the count's history](../bugs/forgotten-count-trusts-list.md).
After the first one's fix, the stray worker served nothing at 100, 200 and 300 ms, in one run each.

## What held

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

## Leads

- A restore's own txid may be above its `undo_txid` plus one. The txids between had the same content.
- An `at_time` up to a minute ahead means now. A commit before that time may then be missing from the fork.
- A restore is subject to neither `database_bytes` nor `transaction_bytes`: 80 MB came back under limits of 5 and 2 MB. A fork of that size then failed a migration on the limit.
- `release --has` with a name below the count succeeds, and doesn't say that it lowered nothing.
- `roll-back` doesn't name a tenant that is held as `imported`, though its file may have the migration.
- Not tried: several groups of stores, a versioned bucket, your own etcd, and power cuts during an upgrade.
