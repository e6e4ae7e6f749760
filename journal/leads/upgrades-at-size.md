# Upgrades with large tenants, buckets and backups

By an independent tester (a model), with the programs of 0.1.0 and 0.2.0. It follows [an earlier trial](upgrades.md), and found no bug.

## What held

In 30 upgrades, with 80,362 acknowledged writes, every row was there, as were 80,045 resent keys' answers, and 13,240 exports at a txid or a time. Each tenant under load had a mirror in a local SQLite.

- Clusters: one and two groups of stores, and SeaweedFS; TLS with an authority of its own; a tenant of 1.16 GB; 1,500 open tenants on workers of 512 MiB; recycled log segments; history that expired before the upgrade, or after.
- Stops: a kill during a rollout, SIGTERM, a kill just after `add-stores`, kills during the first starts, an empty worker and store, and one damaged log of version 1.
- Orders: 0.1.0 to 0.2.0 to this release, stores left on 0.2.0, one worker upgraded alone, and a start of the earlier release on upgraded disks.
- Migrations: after random restores and forks, 1,992 forks at earlier txids each ended with every migration once.
- Backups: 0.2.0's, in a directory and a bucket, were checked, continued, pruned and restored. So were a run and a `restore-cluster` that 0.2.0 left halfway.
- 0.2.0's Go and JavaScript clients wrote 15,760 rows while a writer was killed, each once.

## What `e2e/testdata/released` lacks

`0.3.tar.gz` has the present heads, settings, logs and backups, but not every [format](../../docs/formats.md) that today's code writes. No archive has these:

| Where | What |
|---|---|
| A bucket | Any object, of format 1 or 2 |
| Receipts | An answer that starts with byte 31, a stamped key in a log, and a bound volume |
| Pages | A date in doubt (manifest 2, change 2, catalog 3), and a database large enough for a block of leaves or a second branch |
| Heads | `.log.HASH`, `.stores`, `.janitor`, `.inspected`, `.deleted.NAME.BORN`, and a reserved tombstone |
| A worker | `OFFSET.front`, a label with a branch, `owes`, `audit` and `files.index` |
| A store | A table of Pebble's: the indexes are only its log |
| Others | This release's tenants in every state of migration, a backup's `progress`, and a fleet's plan |

## Leads

- From 0.2.0's backup, `backup restore` holds a template's tenant that never ran SQL as `imported`, so it takes no write until `release --has`.
- `roll-back` left 29 of 45 tenants that had been restored and forked under 0.1.0, and 15 of 58 from 0.2.0, and failed. They kept each migration once.
- With several URLs, `backup restore` once ended with an unknown outcome, when a worker on saturated cores was silent.
- Not tried: your own etcd, a versioned bucket, and running hosts from an earlier release's plan.
