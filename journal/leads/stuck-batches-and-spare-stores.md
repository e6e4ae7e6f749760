# Stuck batches, full stores and spare stores

An independent tester (a model) tried the fixes for [a full store](../bugs/full-store-stalls-move.md), [a purge in a stuck batch](../bugs/purge-misses-waiting-batch.md) and [an upgraded spare store](../bugs/upgraded-spare-store-accuses-peers.md), on real processes.
It saw no regression, no lost file and no wrong answer to SQL.

## Found

All four are fixed.

- [An upgraded spare store that was killed just as it got the map took its peers for lost](../bugs/killed-spare-store-accuses-peers.md).
- [Purged rows stayed on a group that had copied them, if another was added during a stuck move](../bugs/purge-misses-passed-over-group.md).
- [The status still called a store misplaced after its peers had their directories again](../bugs/rejoined-store-stays-misplaced.md).
- By reading: [a full store that got room during a publish took one that M4 refuses](../bugs/store-with-new-room-takes-unclaimed-map.md).

## What held

| What | How much |
|---|---|
| Groups added under keyed load while stores were filled, killed, paused, cut off and emptied | 2 runs of 70 s with 5 groups, 125 faults (43 full disks), 4,900 commits, 3,400 reads and 1,400 deletes or purges. Every answer matched a model, and both backups passed `check --pages` |
| Tenants of a stuck batch purged, and the first group then put back, with movers paused across that | 7 runs of 600 tenants, in 5 of which the copies had been dropped. Each file came back to all three new stores |
| The first group put back in the middle of a move, with one of its stores full | 4 runs, 1,400 later commits. No tenant that answered lacked one |
| A spare store with no data, beside one or two peers that had lost their directories | 3 runs. With one lost, all tenants answered. With two, the group refused them until the directories were back |
| A purge in a stuck batch while a new store was down | One run. The rows were gone 8 s after its start |

## Leads

These were read, and not run.

- A full store passes on a publish that it would have refused. In a first group that has gone back, the next store may be on 0.2.0 and take it.
- Spare stores of 0.1.0, and a batch that is stuck for over an hour.
