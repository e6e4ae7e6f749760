# Leads in restores, buckets and distant storage

An independent tester (a model) ran these on real processes. Its finds are in [the bugs](../bugs): the first was [a restore without files](../bugs/rerun-restores-tenant-without-files.md).

## What held

| What | How much |
|---|---|
| `restore-cluster`, while the command was killed, and nodes were killed, emptied, paused or cut off. Then each tenant's rows, tokens, keys and an export of its past, against a model | 37 restores of 120 tenants, 14 of them since names are reserved. Onto one or two groups and buckets, from backups made under load, one by 0.2.0 |
| A versioned bucket of SeaweedFS as the place: runs, prunes and checks | 900 tenants, 2,700 files |
| One as storage, since its fix: listings in pages of 7, 100 and 1,000, a backup and its restore | 1,257 names, many a prefix of another |
| Restores in place near the end of a retention of 3 s, beside a writer. None applied twice, or after a refusal | 4,800 restores, 13,900 writes, 67 faults |
| Imports of 40 MB under faults: each whole or absent, as its answer said | 29 |
| etcd 3.4 restored to before restarts, a new address, a removal, a new worker and a death | 14,600 writes. None waited over 0.5 s |
| 0.2.0's backup of 13 tenants in different states of two migrations, by both commands. None ran twice | Once |

## Seen, and not written up

- Where a writer's packets of over 1,400 bytes to the stores are dropped, a write of 5 MB took 15 s, once. With an import of 40 MB under way there it took 35 s, twice. Repeats of the fault took 3 s.
