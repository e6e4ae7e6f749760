# New workers' flags, unheld leases and recalled views

An independent tester (a model) tried 991d4df0, 6d85e93a and 088c1c45 on real processes, as they stood at 34487736.

## Found

The [first](../bugs/foreign-directory-joins-two-clusters.md) and the [last](../bugs/foreign-flag-joins-two-clusters.md) are fixed.

| Commit | What happened | Runs | Control |
|---|---|---|---|
| 088c1c45 | Two workers started on copies of a running cluster's directories, with its secret and their own coordinator. Each took the other as proof, and dialled a recalled worker. Their healthy namesakes exited | 3 of 3 with two directories copied, and 3 of 3 with every worker's and store's | None exited with the commit before, with one such worker, or with no worker left to recall |
| 088c1c45 | Two workers of three were down while the coordinator moved. Both were still forgotten, since no second worker could vouch for them. The status did say "Not redundant" | 1 of 1 | Both are listed if the coordinator keeps its address. With one down, it is listed |
| 991d4df0 | A new worker's `--stores` named relays, 200 ms each way, and the stores restarted between its two looks. It took them for a second cluster, and kept refusing | 5 of 36 starts | 0 of 45 with no restart |

## What held

- No new worker was refused in 71 starts behind relays of 0 to 300 ms, half of them as one store restarted, or in 55 as stores moved or one was replaced.
- Three backups each took 150 tenants that had no standby, in about 1 s. Their writer was wiped, down or removed. Every row was restored.
- 45 backups succeeded under writes to 12 tenants, while workers were killed, paused and wiped. The five slowest were restored, and had every row confirmed before they began.

## Not tried

- All looks at a store share 1 s, so by reading, a wrong flag goes unnoticed if the stores are far away.
- A backup of an unheld tenant on S3, amid a migration, or with the workers at their limit of open tenants.
- Whether the joined clusters of the first find can exchange commits. The original's tenant was unchanged where we looked.
