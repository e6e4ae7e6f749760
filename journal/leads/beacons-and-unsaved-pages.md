# The log's beacons, unsaved pages, receipts and full disks: what was tried, and leads

By an independent tester (a model), on real processes. It found [refused writes beside a long read](../bugs/long-read-refuses-writes.md),
[a stalled failover](../bugs/tight-disk-stalls-failover.md) and [a looping migration](../bugs/tight-disk-loops-migration.md). No run lost a commit or gave a wrong answer.

## Tried, with nothing wrong

Each line is one run of one or two minutes, unless it says otherwise.

- Three runs with unequal workers and 23 kills, against a model of every row: 3,300 keyed writes with large answers, 360 resends, 112 restores, and slow exports and old snapshots across
  checkpoints, moves, sleeps and `VACUUM`. One had a retention of 8 s, and one had disks that were short of room.
- Starts on logs that 0.2.0 wrote, and kills of one, two or all workers under load, also during a start.
- One worker's segments flipped, zeroed, cut or deleted between starts. Segments or the log's folder deleted beneath all three running workers.
- All workers killed while a group of stores was down and its tenants held about 45 MB of a log of 128 MiB.
- One disk left with 100 MiB, or with fsyncs of 12 s, under load and with restarts.
- Transactions that meet `TRANSACTION_TOO_LARGE`, and sorts, journals and large bodies with all disks full: none was half applied.
- Up to three slow exports or cursors beside bulk updates. Commits went on, with up to 3% of them getting 429.

Not tried: real power cuts, torn writes, bad sectors, a frozen file system, two damaged logs at once, and slow reads of the log (`Prepare`).

## Leads, from the code

- A fork, export or restore of the past on a worker that is short of disk can store nothing, and may get 429 at every try.
- A worker with an empty disk cache is slow for its own tenants too. With about 300 MiB free, scans of tenants of some tens of MB met `SQL_TIMEOUT` on a busy machine.
- Several slow snapshots can together hold a tenant's whole share of unsaved pages.
- A write that is short of room for pages gets 429 at once, while one that is short of room for its receipt waits for the checkpoint.

## The changed tests

These verdicts are from reading the changes.

| Test | Verdict |
|---|---|
| `TestDamageHidesOnlyTheRestOfItsSegment`, removed | It required the bug. It also required `ErrCorrupt` from a read of a damaged entry, which no other test did. `TestReadingADamagedEntryFails` now does |
| `TestATornWriteLosesNothingAcknowledged` | Stricter: it uses a whole start, and forbids a report of damage. It tears one write at a time, which is right only while each write waits for the fsync before it |
| `FuzzRecovery` | Looser, as the new rule needs. Nothing in it bounds how far a replica that says it is short was cut |
| `FuzzParse` | It used only key 0, which is format 1. It now uses both formats, and sound entries too |
| The simulation | It adds damage that is known. With two losses, a third of the disks that were emptied are now damaged instead. With one, unnoticed holes are half as frequent. No check was changed |
| The pages' tests | As strict, and the model test also checks the counts |
| The nemesis, 37dfb88 | As strict: only trials with safeguards off are affected. It doesn't wait for nodes to read the new plan, which could only make such a trial miss its violation |
