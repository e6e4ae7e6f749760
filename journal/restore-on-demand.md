# Serving before everything is copied

## The problem

`restore-cluster` pushed every file through one process, at about 1,100 tenants a second or 300 MB/s, and nobody could be served until it had finished. A review of Paddock as a fleet put that at
2.4 hours for two million tenants of 1 MB, and at over a day with their history. Meanwhile an uncopied tenant was absent: a creation could take its name, and `query --all` and sweeps each had a special case that refused to run.

## Where "absent" is decided

About 60 places in the worker read heads or files, and all go through one value of `storage.Storage`. So the backup stands behind that value, in `restore.Restorer`, and no caller knows of it.
The two special cases went, with the three calls that the old command used and its reservations.

| Option | |
|---|---|
| Publish every head first, and serve after that | No wrapper for heads, but the wait grows with the tenants: hours at 20 million |
| Copy a tenant whole when it is first asked for | The simplest rules. But the wait is the tenant's size and history, and the first minutes would copy all the busiest tenants at once |
| **Adopt the head when it is asked for, and read files from the place until they are copied** | Chosen. The wait depends on neither the tenant's size nor the number of tenants |
| Write nothing on demand, and only show the backup's head under a fixed lease | My first design. It saves two writes. But a continuous backup's last records must become a checkpoint, whose files need a lease that only one worker holds |

Only the chosen one was built. Listings show the backup's head as it is for a tenant with no later records, and adopt the others, 64 to a page. At first a listing was to show a made-up head with the newest txid.
But `query --all` reads pages from the heads that it lists, and would have answered from the older checkpoint.

The status and `node remove` ask storage only for its open leases, so they work while the place is away.

One kind of listing may leave out the heads that haven't changed lately. The wrapper first took those for absent, and would have shown a follower the backup's old head for them, even for a purged tenant.
I found that by reading. Such a listing now has the backup only just after the restore began, and is then a whole one. **Any new way to list less needs the same care.**

## The races

The rules are [B1 to B6](../docs/internals/protocol.md#restoring-a-cluster). I worked them out on paper, and wrote the simulation along with the code, before any cluster ran it. It runs the real `Restorer`, creation and deletion on a simulated clock,
with workers that hear of the record late or are killed, two copiers for one share, calls that fail after their effect, and heads that only one store has.

Each of these weakenings, made one at a time, breaks a promise. Goroutines aren't scheduled by the seed, so the numbers only show how rare each race is.

| Weakening | Shows as | At seed |
|---|---|---|
| A creation only reads the record, and doesn't mark it (B1) | A new tenant under one of the backup's names | 10 |
| A worker trusts a blank record (B2) | A listing lacks tenants | 0 |
| It goes by the record from after the call (B2) | The same, as the copying ends | 863 |
| A claim that misses a lone head succeeds (B2) | The tenant is absent | 23 |
| Adoption ignores what its claim found (B3) | An acknowledged commit is lost | 55 |
| A listing shows a head without its later records (B3) | An old txid | 0 |
| A deleted tenant's files aren't copied (B4) | It can't be brought back | 69 |
| No second look (B5) | A purged tenant has a file | 1,725 |
| A head that was only read counts as settled (B6) | A listing lacks a tenant | 13 |

The usual run has 150 seeds, so the rarest races also have tests of their own, in `late_test.go`. The final code passed 15,000 seeds four times.

The simulation found two mistakes of mine. The final count could lack a share whose "done" only one store had, so the worker that ends the copying now settles those.
And about once in 20,000 runs, the copier settled a deleted tenant's record as it would a tenant's head. If its claim missed the record, that left a tombstone there, and the tenant could never have been brought back.

It also showed a purged tenant's file that stayed. That went away once only one worker copied each share, so I take it for the last write of a second copier that then died. The janitor looks for such files for a day after a purge.
The simulation now makes that visit too, but only in the runs that have rival copiers.

The trial on real processes found a crash that the simulation couldn't. Long SQL runs on a locked thread, and looking a name up used `iter.Pull`, which Go forbids there. One query that read an uncopied file ended all four workers in turn.
At first the trial hid that, because its small cluster was copied before anyone asked. It now withholds some tenants' files until the faults are over.

## Measured

`go test -tags faults,long ./trials -v -run RegionIsLost -region-tenants N` has four workers and three stores, and SeaweedFS behind a proxy that adds 60 ms. A tenth of the tenants have a small file of their own, and 40 commit until every node is killed.
During the restore, the command and a worker are killed, and the place is away for 3 s. Each size ran once, on a machine whose load average was about 100. Times are in seconds.

| Tenants | 1,000 | 20,000 | 200,000 |
|---|---|---|---|
| From the command's start to the first answer | 1.7 | 1.7 | 1.8 |
| First reading all of an idle tenant, median and longest | 0.3, 0.3 | 0.3, 0.4 | 0.3, 0.3 |
| The same for one that was busy | 0.1, 0.5 | 0.5, 1.5 | 0.9, 1.2 |
| Until all was copied | 8 | 19 | 38 |
| From the reported moment to the loss | 2.4 | 0.3 | 0.6 |

The first answer came 0.01 s later for 180,000 more tenants, which is within the noise. A straight line gives 3 s at 20 million, and ten times that slope would give 13 s.
What does grow is the list of the index's parts. A made-up one for 20 million tenants has 3.5 MB and opens in 0.14 s, and it is read about seven times in a row.
That is one tenant's wait. If all the active tenants come at once they also queue, as in any storm of wakes, and that wasn't measured.

The next figures are from 12 quiet cores and one shared disk, with three workers, and 40,000 tenants of 1.1 GB in a directory. The load was 1,000 commits a second on 200 tenants, in an open loop.

| The copier's writes at once: floor, usual, ceiling | Copying alone, s | Under load, s | Commits' p99 meanwhile, ms | And afterwards |
|---|---|---|---|---|
| **2, 16, 128** | 8.0, 8.7, 7.5 | 13, 14, 16 | 36, 27, 81 | 9, 12, 8 |
| 0.5, 4, 32 | 10, 11 | 14, 19 | 22, 80 | 22, 18 |

So the copying does give way, but commits still feel it, and narrower limits gained nothing that showed. I suspect the disk, which the stores and the logs share here, but didn't separate that.

## What it costs

Workers must be able to read the place, where before only the command had to. `--lend-keys` covers a bucket. A directory has to be mounted on each. Relaying reads through the command would have kept the old way open,
but every tenant would then depend on an operator's terminal.

A cluster's first creation writes the cluster record once (B1). Outside a restore, the wrapper costs each call to storage one atomic load.

## Many tenants to an earlier time

The command makes the existing call for each tenant, 64 at a time. The danger is a second run, which would undo what tenants have committed since the first. A log alone can't prevent that, since a kill may come between a restore and its line.
So the call now takes an idempotency key, which the log's first line holds. A job in the cluster would need no log, but would be a second sweeper.

10,000 cold tenants of 50 KB took 5.6 s, on 12 cores, in one run.

## An independent test

An independent tester (a model) read the code against the manual, and then followed the manual on real clusters. The rules B1 to B6 held. All ten bugs were in what surrounds them: running a command a second time, damage to the backup, and secrets.

- [Lent keys went to the logs](bugs/lent-keys-in-the-logs.md), and [expired ones couldn't be renewed](bugs/restore-rerun-needs-the-old-keys.md).
- A second run [ended the kept tokens](bugs/restore-rerun-ends-kept-tokens.md), or [took a refused run's snapshot](bugs/refused-restore-chooses-the-snapshot.md). `tenant restore` [trusted another cluster's log](bugs/restore-log-passes-for-another-cluster.md).
- Damage [stopped all listings](bugs/damaged-tenant-stops-listings-in-a-restore.md), [cost sound pages](bugs/without-drops-what-a-tenant-uses.md), or [couldn't be given up](bugs/damaged-index-never-ends-a-restore.md).
- [Many migrations barred the restore](bugs/many-migrations-stop-restore-cluster.md), and [large tenants began again](bugs/restore-starts-large-tenants-again.md).

These things held for tenants that weren't copied yet, both on S3 and on stores that gained a group meanwhile: `group delete`, templates, deleting a tenant and reusing its name, undeleting, purging, a branch's expiry,
a migration's sweep, a tenant's feed, going back to an earlier time, three runs of the command at once, and killing every node. A follower that was paused during the restore stopped at the fence, and `backup missing` was right.
On stores, a second loss of the region in mid-restore lost nothing that the new place had, and a key was applied once across both restores.

Three suspicions were wrong. A follower that starts before the restore would hear of no adoption, but the restore ends its token. Two clusters from one snapshot would share an era, but a replica's era has the cluster's id too.
And no request for a missing tenant marks a new cluster as used.

[The manual](../docs/performance.md#backups) has the times of a storm of first requests, and of a tenant of 1 GB. Each ran once, on the trial's set-up, with a load average of 50 to 250.
The storm was served at about 430 tenants a second by four workers, with no failure that the Go client didn't outlast. The index's cache is now bounded by bytes.

**The tests that went with the old restore.** `WhoeverTakesANameFencesItsRestore`, `AHeadThatWasOnlyRead…` and a line of `testBackup` tested calls that are gone, and their successors are as strict.
`ARestoreLeavesOutOnly…` and `ASweepThatWaitsSaysWhy` follow deliberate changes, and `AFileNameIsNeverUsedAgain` now tells its two errors apart.
Three checks had been lost, and are back: that a fix misses no tenant (from `AQueryIsRefusedUntilARestore…`), that one damaged tenant stops no other of its batch (from `ARestoreSendsNoList…`), and that a tenant which stays can be read (from `ARestoreFinishesWithoutAName…`).

## Left open

- If a tenant's history expires on S3 while its files are being copied, and it is open just then but never writes again, those files stay until its next write.
- One tenant is copied by one worker, and starts again if that worker dies. The progress counts its bytes only at its end.
- Tenants are copied in the order of their names. A large one that is in use stays slow until its turn, which may be hours away.
- The new cluster's commits are safe from a second loss only once its own backup has a whole copy.
- A restore can't end if the place loses the snapshot itself, or a layer's directory.
- The fence is a rule that Paddock's commands follow, and no lock. A follower or a pass that is under way may add its batch or its snapshot.
