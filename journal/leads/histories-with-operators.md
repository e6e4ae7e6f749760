# Recorded histories, while operators work

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 16 runs, with about 108,000 acknowledged writes, 57,000 reads and 370 faults.
Disks were in memory, so no power was cut. Three early runs don't count, since the load skipped a migration's number. Six bugs came from reading and from single trials:
[`add`](../bugs/add-passes-unlisted-worker.md), [`roll-back`](../bugs/roll-back-misses-running-migration.md), [an old snapshot](../bugs/old-snapshot-is-not-held.md), [a handover](../bugs/handover-in-migration-stops-reads.md),
[an upgrade](../bugs/lone-upgrade-serves-without-coordinators.md) and [etcd](../bugs/restored-etcd-freezes-membership.md).

Each write and migration extends a chain. Exports by txid give every state that a tenant had, and each answer, restore, roll-back and sampled backup is held to those and to real time.
The checker caught a write that was sent twice with no key, and a lost write and a stale read that were planted in the record.

## Tried, with nothing wrong

- Requests with no key, plain keys and stamps, resent at once and later. Deferred, immediate, concurrent and keyed transactions.
- Kills, clean stops, pauses, cuts, failed fsyncs, damaged and emptied directories, and drains. One standby, S3 on a mock, etcd 3.4, and `--peer-ca`.
- About 160 migrations, 52 roll-backs, 600 restores, 250 backups, and 10 restored clusters that knew the keys. Five upgrades from 0.2.0, a node at a time.
- Two groups added under 700 tenants while stores were killed: 344 listings and 28 full backups each had every tenant.
- A tenant with 8 GiB of answers: new plain keys were refused and old ones answered, after a failover and a sleep too.
- 19 kinds of keyed request, resent after their tables were renamed, a restore to txid 0, and lower limits. A backup to the same place after storage had gone back.

## Leads

- By the code, `roll-back` counts later commits from a `show` that may be stale, and prints no txid for a restore of unknown outcome.
- By the code, any change of the cluster record, such as a backup's note, starts a sweep's pass again.
- Unchecked: the expiry of keys. None expired in 13 minutes with restarts, and a run that kept tenants open was cut off before its verdict. Nor were 50 million keys, wrong clocks or faults during `restore-cluster` tried.
