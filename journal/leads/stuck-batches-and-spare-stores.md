# Stuck batches, full stores and spare stores

An independent tester (a model) tried the fixes for [a full store](../bugs/full-store-stalls-move.md), [a purge in a stuck batch](../bugs/purge-misses-waiting-batch.md) and [an upgraded spare store](../bugs/upgraded-spare-store-accuses-peers.md), on real processes.
It saw no regression, no lost file and no wrong answer to SQL.

## Found

| What | Cause | Way out |
|---|---|---|
| An upgraded spare store that is killed just as it gets the map still takes its peers for lost. After one of them restarts, the group's tenants are refused. 4 of 5 aimed runs, and none of 12 others | It has saved the identity but no roster, so `loadRoster` no longer takes it for spare | `accept-loss --stores`. Nothing is lost |
| If another group is added while a move is stuck, purged rows stay on the group that had copied them. 2 of 6 tenants after 76 s, in both runs | Their slots are now owed to the later group, so the earlier one no longer lists them | They go when the move goes on |
| After a whole later group has started empty and two stores have their own directories again, the status still calls the third misplaced | `emptied` is never cleared | Restart it |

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

- `begin` and `apply` each ask whether the store is full. If it gets room between the two, it takes a publish that M4 would refuse.
- A full store passes on a publish that it would have refused. In a first group that has gone back, the next store may be on 0.2.0 and take it.
- Spare stores of 0.1.0, and a batch that is stuck for over an hour.
