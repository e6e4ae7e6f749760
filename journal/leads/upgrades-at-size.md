# Upgrades with large tenants, buckets and backups

By an independent tester (a model), with the programs of 0.1.0 and 0.2.0. It follows [an earlier trial](upgrades.md), and found no new bug. Like that one, it saw that [a restore held an unused tenant](../bugs/restore-holds-unused-tenant.md).

## What held

In 30 upgrades, with 80,362 acknowledged writes, every row was there, as were 80,045 resent keys' answers, and 13,240 exports at a txid or a time. Each tenant under load had a mirror in a local SQLite.

- Clusters: one and two groups of stores, and SeaweedFS; TLS with an authority of its own; a tenant of 1.16 GB; 1,500 open tenants on workers of 512 MiB; recycled log segments; history that expired before the upgrade, or after.
- Stops: a kill during a rollout, SIGTERM, a kill just after `add-stores`, kills during the first starts, an empty worker and store, and one damaged log of version 1.
- Orders: 0.1.0 to 0.2.0 to this release, stores left on 0.2.0, one worker upgraded alone, and a start of the earlier release on upgraded disks.
- Migrations: after random restores and forks, 1,992 forks at earlier txids each ended with every migration once.
- Backups: 0.2.0's, in a directory and a bucket, were checked, continued, pruned and restored. So were a run and a `restore-cluster` that 0.2.0 left halfway.
- 0.2.0's Go and JavaScript clients wrote 15,760 rows while a writer was killed, each once.

## What `e2e/testdata/released` lacks

It listed many [formats](../../docs/internals/formats.md) that no archive had. [Most are now saved](../released-data.md#later-archives). These are left:

| Where | What | Why not |
|---|---|---|
| A bucket | A head of format 1 | Only an earlier release's program writes one |
| Heads | A reserved tombstone | It takes a `restore-cluster` that is unfinished, and so a cluster of its own |
| A worker | `owes` | It takes a damaged log, and a kill before the tenant has a new lease |
| A worker | `files.index` | It is a cache, which is left out |
| Others | A backup's `progress`, and a fleet's plan | The first takes a run of 30 s. The second is no part of a cluster's disks |

## Leads

- `roll-back` left 29 of 45 tenants that had been restored and forked under 0.1.0, and 15 of 58 from 0.2.0, and failed. They kept each migration once.
- With several URLs, `backup restore` once ended with an unknown outcome, when a worker on saturated cores was silent.
- Not tried: your own etcd, a versioned bucket, and running hosts from an earlier release's plan.
