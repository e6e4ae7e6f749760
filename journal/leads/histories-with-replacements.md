# Recorded histories, with replaced nodes and missing mounts

An independent tester (a model) wrote its own load and checker. They found no lost, doubled or stale commit in 34 runs of up to 25 minutes, on six shared cores:
333,000 acknowledged writes, 340,000 reads, 108,000 repeated keys and about 2,600 faults. The first runs had the code of 7ae50245, and the last three that of ffcf3b98.

Each node had an ext4 disk of its own, which a power cut shut down without a flush. Each write extends a chain, and every answer is held to that chain, to `Paddock-Txid` and to real time.
The checker caught a lost write (an unrecorded restore), a doubled one (resent with no key) and a stale read (from an old snapshot).
Two early runs failed on its own mistakes, which were mended: it asked a worker that had yet to start, and it took a quoted `OUTCOME_UNKNOWN` for the error's code.

It found two bugs: [a replacement that exits](../bugs/woken-process-ends-replacement.md), and [a second cluster on empty stores](../bugs/new-worker-founds-second-cluster.md).
One of its leads proved to be a third: [a transaction that goes on with its old baton](../bugs/old-baton-revives-transaction.md).

## Tried, with nothing wrong

| What | How |
|---|---|
| Requests | Batches, scripts and cursors with no key, plain keys and stamps, sent to several workers and the proxy at once. Five kinds of transaction, and 530 long snapshots. 398 stamped keys had expired, none early |
| Calls under load | 4,700 moves, 3,500 sleeps, 600 restores, 1,600 forks, 1,600 exports, 700 migrations, and 2,700 deletions or revocations beside writes |
| Faults | Kills, clean stops, power cuts, pauses of up to 80 s, seven kinds of cut, capped links, failed fsyncs, and full, slow, damaged, emptied and old disks |
| Changes | 44 groups of stores and 71 workers added, 60 workers removed, wiped coordinators, and nodes that swapped addresses |
| The status | 55 times, a failure domain was killed or paused just after `redundant`. The tenants that were asked, up to 100, each took a write within 10.5 s |
| Settings | 2 to 7 workers, one standby, 1 to 2,000 tenants, one of 600 MB, memory from 128 MiB, a retention from 8 s, and S3 on SeaweedFS |

## Leads

- After overlapping faults, `redundant` took 23 s and 28 s to return. Neither was traced. The second followed a power cut of nine stores.
- With a tenant of 600 MB and several faults, a few requests took over 10 s, three of them for a 503. It may have been their own SQL's time.
- Untried: wrong clocks, added latency, `accept-loss`, `migrate roll-back`, backups, and the Go and JavaScript clients.
