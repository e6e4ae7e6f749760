# Slots that pass a group, and late changes to the status

An independent tester (a model) tried the fixes for [a purge in slots that pass a group](../bugs/purge-misses-passed-over-group.md), [a killed spare store](../bugs/killed-spare-store-accuses-peers.md),
[a rejoined store](../bugs/rejoined-store-stays-misplaced.md), [a store that gets room](../bugs/store-with-new-room-takes-unclaimed-map.md), [forgotten workers](../bugs/moved-coordinators-forget-workers.md),
[expired certificates](../bugs/expired-certificate-looks-well.md) and [a waiting sweep](../bugs/waiting-sweep-shows-as-running.md), on real processes. It saw no regression, no lost file and no wrong answer to SQL.

## Found

[A new group that fills up during a move keeps its copies of purged tenants](../bugs/full-group-keeps-purged-tenant.md).

## What held

| What | How much |
|---|---|
| Four groups added within seconds, under keyed writes, sleeps, purges and a retention of 1 s, while stores were killed, paused, emptied and filled | 5 runs, 282 faults, 21,000 commits and 3,600 purges. Every count was right, also with a store of each group down, and no pack had a purged row. The four backups that were made passed `check --pages` |
| Three groups added during a stuck move, and tenants purged while stores were down or paused | 2 runs of 500 tenants. The rows went within 13 s. After the move, each other tenant was on exactly three stores |
| Spare stores of 0.1.0 and 0.2.0 upgraded, and killed as they were added | One run each. None accused a peer, and two that then lost their directories were noticed |
| A later group started empty, and given back a directory that was behind, and then a second | 2 runs. It refused until the second, served no old state, and the status cleared by itself |
| Workers that only storage knows: listed, removed and brought back | One run. Removing the last member of a lease got `WOULD_LOSE_DATA` |
| A sweep that was paused, stopped, resumed and limited to a share | One run |

## Leads

- Seen once: `node drain` of a worker that only storage knows prints "Draining" for 15 s, and then fails.
- Not run: the first group put back to a copy, and a sweep during a restore.
