# Trials of workers' disks and logs

These tear, damage, fill, hang and copy the disks of workers. Each section is of its day: it says what was tried then, what held and what was left out. What is still suspected is in [the leads](../leads).

## The log's beacons, unsaved pages, receipts and full disks

By an independent tester (a model), on real processes. It found [refused writes beside a long read](../bugs/long-read-refuses-writes.md),
[a stalled failover](../bugs/tight-disk-stalls-failover.md) and [a looping migration](../bugs/tight-disk-loops-migration.md). No run lost a commit or gave a wrong answer.

**What held**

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

### The changed tests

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

## Torn and damaged logs, and slow stores

An independent tester (a model) tried the fixes to the log's format and to the stores, on real processes. It found [one bug](../bugs/own-upload-maroons-worker.md).

**What held**

- **Torn writes.** About 40 rounds: all three workers killed under load during a delayed fsync, with random sectors of each log's last write zeroed. Each round killed them again, and half also damaged a segment's first beacon in one log. No commit was lost, and no tenant waited.
- **Two damaged logs.** 15 rounds of flipped bytes, bad beacons and zeroed runs of writes, with the third member sound or behind, and restarts between reads. Each answer was right or 503.
- **Full logs.** All stores stopped until writes got 429. Then one worker was killed, or all were restarted four times. Every tenant was served whole within 2 s of the stores' return.
- **The window on reads.** 600 cold writes, 30 or 40 a second, with 600 ms fsyncs on one store or all, one store 600 ms away, or one worker 540 ms from the stores. All got 200, within 4.3 s.

**Also seen**

- With two damaged logs, idle tenants wait even when the third log is sound and whole. That is the documented cost, but only `accept-loss` ends it, and where the third was whole it lost nothing in the tenants that were checked.

Not run: trial uploads on S3, groups that are added again, accepted losses of stores, a burst that swamps a group, and the eviction of tenants that were moved by hand.

## The log's front, hung disks and scratch files

An independent tester (a model) tried these changes on real processes, on four shared cores.

**Found**

- A start that finds its log damaged releases those segments before it has noted the damage on disk. If its first write fails, the next start sees none. With two or three such logs, a new tenant came back empty in 8 runs of 8.
- A write to the spill file or the disk cache that alone hangs isn't noticed. The worker's tenants, or its cold ones, stay down while the status is well.

**What held**

| Trial | Outcome |
|---|---|
| 51 kills and power cuts, 48 of them amid a release of segments, some on a full disk or with no room for the front's file | 8,067 acknowledged commits, none lost or doubled. No start called its log damaged |
| An upgrade under load from 0.2.0, and 9 more such faults | The same |
| An upgrade under load from 787b6407 | No commit lost |
| 16 hangs of 5 to 11 s, by `fsfreeze` or `strace`, while four tenants spilled over a million pages | 151 checks of their rows were right, as was `integrity_check` |
| 48 commits with a large temporary table. In 31, a close, truncation, write or read failed | Each was applied just when its answer said so |
| Workers, stores, coordinators and the proxy, with a full pipe as standard error | Each exited within a second of a failed start or SIGTERM, and a worker and a store of a failed fsync |
| A checked history of 150 s on 5 workers, under kills, power cuts, and full, hung and damaged disks | No wrong answer |

**Also seen**

- Going back to a build that doesn't note the front, and forward again, leaves a stale front. Every worker then calls its log damaged. Nothing was lost, and no release can go back so.
- A kill or power cut in place of the first find's failed write wasn't tried. Nor were XFS, or a disk that really hangs on one file.

## Damaged starts, hung writes of pages, and page reads on lagging links

An independent tester (a model) tried three fixes on real processes, with three workers and three stores.

**Found.** The case that [the fix for lagging links](../bugs/lag-cuts-off-page-reads.md) leaves is [real](../bugs/pause-cuts-off-page-reads.md), and 0.2.0 didn't have it.
If the stores are 100 ms away and the writer pauses for 0.8 s, a forwarded SELECT of 30 uncached rows gets 504 at 9.6 s. Nothing is lost.

| Fix | What held |
|---|---|
| [Failed starts](../bugs/failed-start-forgets-log-damage.md) | The first case, in its 3 modes. In 6 runs, 84 starts were killed at random or as the log's front moved: the tenant always waited. So it did in the runs with three damaged logs on full disks. The fix's cost is in its file |
| [Hung writes of pages](../bugs/hung-page-write-goes-unnoticed.md) | With the cache's writes held on 1, 2 or 3 workers, every insert got 200, in about 6 s at most. Under load with 9 holds, of which 5 failed `/readyz`, about 10,000 inserts and 85 updates of 60 MB were neither lost nor doubled, after a kill of all workers too. Writes that took 3.5 s failed no `/readyz` in 5 rounds |
| [Lagging links](../bugs/lag-cuts-off-page-reads.md) | With no pause, all three requests of the first case got 200 after 18 s |

**Also seen**

- In the other 4 holds the worker stayed ready. It probably wrote no page then, which wasn't checked.
- With no byte free, a worker exits as it writes its label, before it reads its log. That was so before the fix too.
- Writes were slowed with strace. A disk that is really saturated, and the kernel's throttling of dirty pages, weren't tried. Nor were power cuts during a damaged start.

## Branches of logs, evictions, and the last changes

An independent tester (a model) read these changes, and tried to break them on the real program. It found why [rival undeletes fail](../bugs/rival-undeletes-undo-each-other.md).

**What held**

| Tried | Result |
|---|---|
| 82 restarts of all three workers, each on its own directory, a copy, a copy of a copy or a directory that it had run on before. Mostly one member had missed the last commits. Copies were at least 6 s old | None of 682 reads that were served lacked an acknowledged commit. 1,090 were refused or not answered in time, and a waiting tenant resumed 252 times. Whether each wait was needed wasn't judged |
| A machine with two of six workers was cut off 6 times, behind the proxy | None of 16,757 writes was lost or doubled. The five cuts whose figures we read gave no error, and no wait over 2.4 s |
| Two of six workers limped, and then a third crawled, all by signals. One run | The crawler took a limper's place within 10 s. 16,500 writes, with no error and no wait over 0.8 s |
| 480 transactions of 60 tenants that rolled themselves back, each resent with its key | Each got its first answer, and none kept a row or refused another |
| The script of [the starved long statement](../bugs/own-queries-starve-long-statement.md), once, on shared cores | Its statement of 1 s took 19 s |

Not run: the order of migrations, cursors' larger parts on a slow link, and `accept-loss` between two swaps of directories.
