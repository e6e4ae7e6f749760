# Moves of slots, and restores that are cut short

An independent tester (a model) tried [the fix for a late map](../bugs/late-map-brings-back-lost-history.md) and the latest ones to `restore-cluster`, on real processes.
It found that [one full store of the first group stalled a move](../bugs/full-store-stalls-move.md), that [a purge missed the copies of a batch that is stuck](../bugs/purge-misses-waiting-batch.md), and that [a new group took two stores for lost](../bugs/upgraded-spare-store-accuses-peers.md) if its third began on 0.2.0.
It also found that [a sealed batch's tenants stay refused](../bugs/restored-group-strands-sealed-batch.md), and that [a sweep that waited showed as running](../bugs/waiting-sweep-shows-as-running.md).

## What held

| What | How much |
|---|---|
| Groups added under keyed load, singly and two at once, while stores were killed, paused, cut off, emptied and restarted | 6 runs of 70 to 90 s with up to 8 groups, 590 faults, 27,000 commits, 17,000 reads and 7,500 deletes or purges. Every answer matched a model, and each backup passed `check --pages`. No seal lasted 2 s |
| Stores of 0.2.0 that were upgraded during that load | Two of those runs, with no store emptied |
| The first group put back to a copy from the middle of a move, with movers paused across that, and often a third group added | 13 runs, 4,500 later commits. No tenant that answered lacked one. The commit before the fix passed both its runs too, so they may not reach its races |
| One full store in the new group, or the second or third of the first group | One run each. The move finished |
| `restore-cluster` of 1,200 tenants, killed again and again, while nodes failed, two groups were added and restored tenants were written | It ended in its 29th run. All content was there, and the sweep reached every tenant |
| A restore that was abandoned before any tenant appeared, with 100 of its names then created | That cluster's backup restored. The first restore later finished with `--without` |

## Leads

- Once, on starved cores, the first request to a new tenant got 504, "the tenant was deleted, and another has its name". An abandoned restore had probably reserved that name.
- A move from a store of 0.2.0 waits, as the changelog says, but the mover logs only "malformed data", and the status only that slots are still to fetch.
- Not run: a seal with tens of thousands of deletions, a batch that is stuck for over an hour, a lower retention during a restore, and a power cut after a prune.
