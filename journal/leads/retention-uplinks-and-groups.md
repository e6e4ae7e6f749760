# The retention, slow links, tight disks and groups of stores

An independent tester (a model) tried the latest fixes on real processes. It found [large writes on a slow link](../bugs/large-writes-hide-slow-uplink.md), [migrations that refuse each other](../bugs/migrations-together-never-end.md),
[an old copy of a group](../bugs/old-group-passes-after-move.md), [a slow failover](../bugs/tight-cache-evicts-its-prefetch.md) and [history that stays](../bugs/brief-raise-keeps-history.md).

## Tried, with nothing wrong

- Three runs against a model, one on SeaweedFS, with 90 faults: kills, emptied directories, pauses, cuts, full disks and full stops. Groups were added, and the retention went between 5 s and an hour.
  They had 8,300 keyed commits, 39,000 with no key beside slow requests, 1,900 exports of the past, 137 undeletes, 56 backups with `check --pages`, and a `restore-cluster` each.
- 22 disasters under load, mended by the manual: 8 old copies, 7 losses of two stores, and 7 of two or more workers. Every tenant had a prefix of its history, and kept its later commits through kills.
- Six cuts of a worker while the retention was raised. All 24 deleted tenants and 24 histories stayed.
- The first group put back to before, the start and the middle of a move, and the second added again. `accept-loss` with the old workers running, or paused. A worker with neither coordinators nor stores. One run each.
- Imports and exports on links of 5 to 50 Mbit/s marooned nobody, on stores or on S3.

## Leads

- A worker whose own link is slow seems to send each call to several stores (`race.check`). At 10 Mbit/s an import of 20 MB sent 38 MB and got 504, twice, and an export of 25 MB fetched 137 MB in 110 s.
  On S3, 50 MB were imported at the speed of a link of 20 Mbit/s. Release 0.2.0 failed such an import too.
  A later try, with only what the worker sends to the stores held to 10 Mbit/s, imported 20 MB in 19 s, twice.
- Three migrations at once on a worker with 600 MiB free all failed for lack of room, and so needed `migrate retry`. Whether each fits alone wasn't tried.
- Once, 15 s after `accept-loss --all` on an old copy with four workers, the status still named a tenant as waiting. It then went on unaided.
- If the first group goes back to the middle of a move, the second has some slots and is ahead. All tenants are served, but the status stays not redundant, and both its remedies need copies that may not exist.
- An undelete doesn't keep the janitor from erasing the files that it is reading, but can't succeed with data missing: it copies every page before the tenant exists, and a missing file fails it.
  That used to be reported as a fault of storage, and is now 404. `TestAnUndeleteWhoseFilesAreErasedGivesAllOrNothing` erases them before each read in turn. It wasn't run on real processes.
