# First starts, kept answers on a slow disk, tried renames and forgotten counts

By an independent tester (a model), on the real program, in a quarter of an hour. It found no new bug.
It did show [a form of an open one](../bugs/new-worker-founds-second-cluster.md) that was known only from reading.

## What held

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

## Leads

- Read, not run: with the coordinators down, a new worker still accepts storage that has another cluster's identity, or that has none and isn't empty.
- With each read of the file of answers delayed by 500 ms, a resend of a large answer gets `STREAM_EXPIRED` after 9 s. Its transaction had rolled back, so only the answer is lost.
- Not tried: a first start on S3, with three coordinators or with an outside etcd; and backups and undeletes of forgotten content.
