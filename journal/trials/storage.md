# Trials of stores, the retention and restores

These add groups of stores, put old copies back, expire history and restore clusters. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## The stores, the checks on storage, and the status

A developer (a model) followed up these leads of an independent tester (a model), on real processes unless it says otherwise.

| Lead | Result |
|---|---|
| A worker that was down while the others' marks were deleted stops them when it returns | It stops those that ask it, as it should. Deleting its own mark was enough, in one run |
| A hung disk stalls a move of slots, perhaps under the seal | Not with the fsyncs of any one of the six stores hung, nor the reads of three. No open took over 2.1 s. A hung disk in the new group makes the move about five times slower |
| Drains of the last two workers at once hang | Ten of ten ended within 1.7 s, under load, with no failed request |
| Groups' empty updates of the map feed on themselves | Never shown. A group now updates its copy only when the content differs, so an empty update starts no other |
| Consent from `accept-loss` lingers | By the code, it is withdrawn when its call ends. Not run |
| Accepting an old copy also loses commits from before the copy that were in no checkpoint | The copy never had them, and the logs continue a later checkpoint. The table of disasters now says so |

The tester also read three changes to tests, and found that none hides a fault. `judge_test.go` now expects "not redundant" from an unfinished search, which is stricter.
`loss_test.go` goes by starts in place of directories, with the same expectations. `Process.Pause` only waits for the signal to take effect.

## The retention, slow links, tight disks and groups of stores

An independent tester (a model) tried the latest fixes on real processes. It found [large writes on a slow link](../bugs/large-writes-hide-slow-uplink.md), [migrations that refuse each other](../bugs/migrations-together-never-end.md),
[an old copy of a group](../bugs/old-group-passes-after-move.md), [a slow failover](../bugs/tight-cache-evicts-its-prefetch.md) and [history that stays](../bugs/brief-raise-keeps-history.md).

**What held**

- Three runs against a model, one on SeaweedFS, with 90 faults: kills, emptied directories, pauses, cuts, full disks and full stops. Groups were added, and the retention went between 5 s and an hour.
  They had 8,300 keyed commits, 39,000 with no key beside slow requests, 1,900 exports of the past, 137 undeletes, 56 backups with `check --pages`, and a `restore-cluster` each.
- 22 disasters under load, mended by the manual: 8 old copies, 7 losses of two stores, and 7 of two or more workers. Every tenant had a prefix of its history, and kept its later commits through kills.
- Six cuts of a worker while the retention was raised. All 24 deleted tenants and 24 histories stayed.
- The first group put back to before, the start and the middle of a move, and the second added again. `accept-loss` with the old workers running, or paused. A worker with neither coordinators nor stores. One run each.
- Imports and exports on links of 5 to 50 Mbit/s marooned nobody, on stores or on S3.

**Also seen**

- A worker whose own link is slow seems to send each call to several stores (`race.check`). At 10 Mbit/s an import of 20 MB sent 38 MB and got 504, twice, and an export of 25 MB fetched 137 MB in 110 s.
  On S3, 50 MB were imported at the speed of a link of 20 Mbit/s. Release 0.2.0 failed such an import too.
  A later try, with only what the worker sends to the stores held to 10 Mbit/s, imported 20 MB in 19 s, twice.
- An undelete doesn't keep the janitor from erasing the files that it is reading, but can't succeed with data missing: it copies every page before the tenant exists, and a missing file fails it.
  That used to be reported as a fault of storage, and is now 404. `TestAnUndeleteWhoseFilesAreErasedGivesAllOrNothing` erases them before each read in turn. It wasn't run on real processes.

## Moves of slots, and restores that are cut short

An independent tester (a model) tried [the fix for a late map](../bugs/late-map-brings-back-lost-history.md) and the latest ones to `restore-cluster`, on real processes.
It found that [one full store of the first group stalled a move](../bugs/full-store-stalls-move.md), that [a purge missed the copies of a batch that is stuck](../bugs/purge-misses-waiting-batch.md), and that [a new group took two stores for lost](../bugs/upgraded-spare-store-accuses-peers.md) if its third began on 0.2.0.
It also found that [a sealed batch's tenants stay refused](../bugs/restored-group-strands-sealed-batch.md), and that [a sweep that waited showed as running](../bugs/waiting-sweep-shows-as-running.md).

**What held**

| What | How much |
|---|---|
| Groups added under keyed load, singly and two at once, while stores were killed, paused, cut off, emptied and restarted | 6 runs of 70 to 90 s with up to 8 groups, 590 faults, 27,000 commits, 17,000 reads and 7,500 deletes or purges. Every answer matched a model, and each backup passed `check --pages`. No seal lasted 2 s |
| Stores of 0.2.0 that were upgraded during that load | Two of those runs, with no store emptied |
| The first group put back to a copy from the middle of a move, with movers paused across that, and often a third group added | 13 runs, 4,500 later commits. No tenant that answered lacked one. The commit before the fix passed both its runs too, so they may not reach its races |
| One full store in the new group, or the second or third of the first group | One run each. The move finished |
| `restore-cluster` of 1,200 tenants, killed again and again, while nodes failed, two groups were added and restored tenants were written | It ended in its 29th run. All content was there, and the sweep reached every tenant |
| A restore that was abandoned before any tenant appeared, with 100 of its names then created | That cluster's backup restored. The first restore later finished with `--without` |

Not run: a seal with tens of thousands of deletions, a batch that is stuck for over an hour, a lower retention during a restore, and a power cut after a prune.

## Stuck batches, full stores and spare stores

An independent tester (a model) tried the fixes for [a full store](../bugs/full-store-stalls-move.md), [a purge in a stuck batch](../bugs/purge-misses-waiting-batch.md) and [an upgraded spare store](../bugs/upgraded-spare-store-accuses-peers.md), on real processes.
It saw no regression, no lost file and no wrong answer to SQL.

**Found**

All four are fixed.

- [An upgraded spare store that was killed just as it got the map took its peers for lost](../bugs/killed-spare-store-accuses-peers.md).
- [Purged rows stayed on a group that had copied them, if another was added during a stuck move](../bugs/purge-misses-passed-over-group.md).
- [The status still called a store misplaced after its peers had their directories again](../bugs/rejoined-store-stays-misplaced.md).
- By reading: [a full store that got room during a publish took one that M4 refuses](../bugs/store-with-new-room-takes-unclaimed-map.md).

**What held**

| What | How much |
|---|---|
| Groups added under keyed load while stores were filled, killed, paused, cut off and emptied | 2 runs of 70 s with 5 groups, 125 faults (43 full disks), 4,900 commits, 3,400 reads and 1,400 deletes or purges. Every answer matched a model, and both backups passed `check --pages` |
| Tenants of a stuck batch purged, and the first group then put back, with movers paused across that | 7 runs of 600 tenants, in 5 of which the copies had been dropped. Each file came back to all three new stores |
| The first group put back in the middle of a move, with one of its stores full | 4 runs, 1,400 later commits. No tenant that answered lacked one |
| A spare store with no data, beside one or two peers that had lost their directories | 3 runs. With one lost, all tenants answered. With two, the group refused them until the directories were back |
| A purge in a stuck batch while a new store was down | One run. The rows were gone 8 s after its start |

## Slots that pass a group, and late changes to the status

An independent tester (a model) tried the fixes for [a purge in slots that pass a group](../bugs/purge-misses-passed-over-group.md), [a killed spare store](../bugs/killed-spare-store-accuses-peers.md),
[a rejoined store](../bugs/rejoined-store-stays-misplaced.md), [a store that gets room](../bugs/store-with-new-room-takes-unclaimed-map.md), [forgotten workers](../bugs/moved-coordinators-forget-workers.md),
[expired certificates](../bugs/expired-certificate-looks-well.md) and [a waiting sweep](../bugs/waiting-sweep-shows-as-running.md), on real processes. It saw no regression, no lost file and no wrong answer to SQL.

**Found**

[A new group that fills up during a move keeps its copies of purged tenants](../bugs/full-group-keeps-purged-tenant.md).

**What held**

| What | How much |
|---|---|
| Four groups added within seconds, under keyed writes, sleeps, purges and a retention of 1 s, while stores were killed, paused, emptied and filled | 5 runs, 282 faults, 21,000 commits and 3,600 purges. Every count was right, also with a store of each group down, and no pack had a purged row. The four backups that were made passed `check --pages` |
| Three groups added during a stuck move, and tenants purged while stores were down or paused | 2 runs of 500 tenants. The rows went within 13 s. After the move, each other tenant was on exactly three stores |
| Spare stores of 0.1.0 and 0.2.0 upgraded, and killed as they were added | One run each. None accused a peer, and two that then lost their directories were noticed |
| A later group started empty, and given back a directory that was behind, and then a second | 2 runs. It refused until the second, served no old state, and the status cleared by itself |
| Workers that only storage knows: listed, removed and brought back | One run. Removing the last member of a lease got `WOULD_LOSE_DATA` |
| A sweep that was paused, stopped, resumed and limited to a share | One run |

Not run: the first group put back to a copy, and a sweep during a restore.

## Restores, buckets and distant storage

An independent tester (a model) ran these on real processes. Its finds are in [the bugs](../bugs): the first was [a restore without files](../bugs/rerun-restores-tenant-without-files.md).

**What held**

| What | How much |
|---|---|
| `restore-cluster`, while the command was killed, and nodes were killed, emptied, paused or cut off. Then each tenant's rows, tokens, keys and an export of its past, against a model | 37 restores of 120 tenants, 14 of them since names are reserved. Onto one or two groups and buckets, from backups made under load, one by 0.2.0 |
| A versioned bucket of SeaweedFS as the place: runs, prunes and checks | 900 tenants, 2,700 files |
| One as storage, since its fix: listings in pages of 7, 100 and 1,000, a backup and its restore | 1,257 names, many a prefix of another |
| Restores in place near the end of a retention of 3 s, beside a writer. None applied twice, or after a refusal | 4,800 restores, 13,900 writes, 67 faults |
| Imports of 40 MB under faults: each whole or absent, as its answer said | 29 |
| etcd 3.4 restored to before restarts, a new address, a removal, a new worker and a death | 14,600 writes. None waited over 0.5 s |
| 0.2.0's backup of 13 tenants in different states of two migrations, by both commands. None ran twice | Once |

## Expiry, tokens and the audit log

An independent tester (a model) tried the fixes since 677cc5f on real processes. It found [one bug](../bugs/janitor-goes-by-old-retention.md).

**What held**

- Six tenants, half from templates, with a retention of 8 s: small and large commits, vacuums, restores, forks and exports by txid and by time, moves, sleeps and undeletes, all compared with a model.
  One run had kills, pauses, restarts and one wrong clock. Two upgraded from 0.2.0 after killing every node. One of those had backups with `check --pages` throughout, then a prune and `restore-cluster`.
- A read transaction, and slow exports of the present and the past, that lasted 35 s with a retention of 3 s while the tenant was rewritten.
- Purges and a delete of tenants whose files were missing or overwritten, on a mock of S3. Their files went. 40 deletes of cold tenants raced with writes, and undelete had every acknowledged row.
- Twelve kinds of administrative call against 22 rotations of the admin token. No call that got 401 had applied, and none left a name blocked.
- About 5,900 requests with a named token, while workers were killed, at times with the stores paused. Each that applied is in the audit log once.
- A second group added under load, with stores killed and restarted: no false alarm of an old copy, and no refusal.

Untried: a real swap of storage, tied votes on the time, files of failed uploads, the time to a checkpoint across moves, the dashboard, and an upgrade a worker at a time.

## Suspicions of a wrong answer

A developer (a model) read the code behind each lead that might have lost data or answered wrongly. None can.

| Suspicion | Why not |
|---|---|
| Damage to the file of kept answers loses those of all tenants | The file has checksums, and a resend then gets an error (`TestAKeptAnswerThatTheDiskHasDamagedIsNeverSent`). A commit's receipt is in the log, and not there |
| After a hung disk and a crash, audit events are stored again | The reader drops the repeats, as it does for an old disk (`TestAnOldDiskRepeatsNoEvent`) |
| An `audit` file of a later format is removed | A later format is written only at a level at which this release doesn't run |
| A store logs that a file has no sound copy, just after slots have moved | It logs that even if its peers merely lack the file. The status counts a file as lost only if a peer's copy is damaged too, and the damaged one is never served |
| The status counts a tenant once for each of its workers | It now joins their lists of names |
| `meet` takes the word of a removed or replaced worker | The view leaves removed workers out, and peers refuse replaced ones. A view only says whom to try, and no answer relies on it |
| `paddock tenant show` lists no standbys during a repair | It shows the new lease, which has none until its first head is sent |
