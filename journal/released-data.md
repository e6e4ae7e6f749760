# Keeping released data readable

**Problem.** Data that one release stored must open in every later one. Each format starts with a version, but a version
only helps if whoever changes the format notices. Tests that encode and then decode pass after any change to both sides.

| Option | Catches | Misses |
|---|---|---|
| Fixed bytes for each format | A changed layout | A changed meaning, such as which files a head names, or how a key is fingerprinted |
| Build the last release in the test, and upgrade from it | Both | It needs the history and the old dependencies, which a shallow clone lacks |
| **The disks of a killed cluster, and what its clients knew** | Both | Formats that only travel between nodes, and the layout of an S3 bucket |

Only the third was built. The first archive has three workers and three stores, five tenants, and about 540 kB compressed.
Opening it twice, the second time from storage alone, and forking every recorded point took 7 s on a busy machine.

**Time** is the trap. Receipts last 24 hours and history 30 days here, so the test would have passed today and failed
tomorrow. It sets the nodes' wall clocks back to an hour after the archive was made.

**A wrong guess.** Two hash libraries looked like one too many, and XXH64 was replaced with XXH3 throughout. A test that
pins a name's slot failed: the slot is part of every file's key in a store. The change was dropped.

## Later archives

A tester listed what no archive had. Much of it is written only after trouble, or at a size, so `e2e/released_past_test.go` gives the saved cluster such a past.

| For | It |
|---|---|
| Dates in doubt | Starts with one worker, whose only other clock is a minute off |
| `.inspected`, `.stores` and a table of Pebble's | Restarts the stores, accepts the loss of two, and adds a group |
| A label with a branch | Puts a log back to a copy. Deleting its segments didn't do: that makes a new directory |
| A second branch of the index, and a block of leaves | Imports 280 MB of zeros with 40 rows among them, which is stored in 27 kB |
| A bound volume of receipts | Checkpoints 48 answers of 650 kB, which are too large to merge |

The catalogs of those 48 checkpoints compress badly. With three stores' copies and the backup's, the archive had 1.8 MB, so only the bucket's has them.

## The check before 0.4.0

A tester (a model) built 0.1.0, 0.2.0 and 0.3.0, and upgraded each straight to 0.4.0 by the changelog's steps: on stores and on SeaweedFS, after a clean stop and after a kill under load. That made twelve runs.

Each cluster had about 140 tenants, with pages of 512 bytes to 64 KiB, and one of over 100 MB. They had indexes on expressions, virtual tables, migrations, forks, a restore, deleted tenants, limits, rotated keys, revoked tokens and 300 receipts.
Plain SQLite ran the same statements on a copy of each tenant, and was the judge. Rows, history, receipts and tokens were compared at level 1, and again after `upgrade finish`, feeds, a fix, a branch and a kill.
They were compared a third time in a cluster restored from the continuous backup, and a fourth in one restored from the old release's snapshot, if it had backups. Nothing was lost or changed.

Three first alarms were the tester's wrong guesses. Named tokens never outlast a restore, an export doesn't wait for migrations, and 0.3.0 hadn't yet listed a tenant that had just been deleted.

| Of 0.3.0, against 0.4.0 | Result |
|---|---|
| The Go client's end-to-end tests, directly and through either release's proxy | All passed. Its examples compile against the new client |
| The JavaScript and stock clients' tests, directly and through the new proxy | Two changes showed, and the changelog had both: a URL with no last slash, and infinite floats |
| The proxy | Transactions of `@tursodatabase/serverless` are refused through it. The upgrade's steps had left the proxies out, and now have them |
| `backup run` | It makes snapshots that only 0.4.0 can read, and refuses a place once 0.4.0 has written to it. So the steps now give the last old backup a place of its own |
| Twenty tests of its commands and API | Only deliberate changes showed: tenants that are behind refuse writes, a dump can be imported, a WebSocket's path is no longer a 404, and that slash again |

The archives had lacked small pages, indexes on expressions, virtual tables, a clean stop, and a bucket before 0.3.0. `shapes/` now has those, from each release's own program.
`features/` has what came with 0.4.0. Its facts include what clients keep, such as feeds' cursors and a replica's frames, since those are formats too.

The client had a retry for clusters of 0.1.0, which was deleted. Workers still take `paddock-mux/1`, which costs one constant, because 0.3.0's manual offered it to anyone who writes a client.

## Saving 0.5.0

Saving had stopped working unnoticed, since CI never saves: a first migration beside imported tenants now needs a baseline.
`amended/` has the third level's marks of migrations. No archive has a page with the hash of zeros, and nobody checked whether one has a head with a floor.

## The check before 0.6.0

Every archive opened. But no archive has a backup that lies in a bucket, those from a bucket are never restored as a cluster, and none was killed under load. So a developer (a model) also ran each release's own build, on stores and on SeaweedFS.
Each cluster had eight tenants, was backed up to a folder and to a bucket, and was then killed while seven took commits, with about 3,000 to 4,000 acknowledged. The new build had to have each of those, before and after `upgrade finish` and after a sleep. Each backup was then checked, and restored as a new cluster.

| Release | Stores | Bucket | Killed | Backup |
|---|---|---|---|---|
| 0.1.0 (87dad97) | Archive, and by hand | Likewise | Likewise, on both | It had none |
| 0.2.0 (98a7e9d) | Archive, and by hand | Likewise | Likewise, on both | Archive from stores. By hand from both, in a folder and in a bucket |
| 0.3.0 (e346665) | Archive, and by hand | Likewise | Likewise, on both | Archives from both, and by hand likewise |
| 0.4.0 (37828cbc) | Archive, and by hand | Likewise | Likewise, on both | The same |
| 0.5.0 (7a2a2621) | Archive, and by hand | Likewise | Likewise, on both | The same |

Nothing was lost or changed.

**The roll.** A cluster with four workers went from 0.5.0 to the new build and back, a node at a time, by stops and then by kills. Then the upgrade was finished, and each worker was stopped and killed once more.
All the while 0.5.0's Go client, its `paddock-fetch` and `@libsql/client` wrote in 14 ways, directly and through 0.5.0's proxy. They read back each write, and the rows were compared with their record at the end.

| Run | Commits | Longest, with its read | Errors |
|---|---|---|---|
| On stores | 68,150 | 305 ms | 1 |
| Again | 99,045 | 98 ms | 3 |
| On SeaweedFS | 92,414 | 424 ms | 1 |

Each error was a `STREAM_EXPIRED` during the kills, and its transaction wasn't applied. The level stayed at 3 until the finish.
The tests with `-earlier` found that the new `backup restore` [failed at a worker of 0.5.0](bugs/restore-declares-djangos-functions.md), which workers that only pose as that release can't show.

**Testers' scripts for old bugs.** Of 316, 286 passed as they were, or with the header that an irreversible call now needs.

| The others | Scripts |
|---|---|
| Passed once brought up to date, as with `--has` or `upgrade offline`, or with an older SQLite beside them | 18 |
| They rely on what is now refused or ignored on purpose: a lone PRAGMA, libSQL's native library, or a write to an import that has no `--has` | 8 |
| Waits for a well cluster, while the status now warns of the certificates that the script lets expire | 1 |
| An open bug of `@tursodatabase/serverless` | 1 |
| [Swamped stores](bugs/swamped-group-recovers-slowly.md), which we had thought fixed | 2 |

None showed a loss or a wrong answer. The nine that stop early say nothing about what they were written for.

**The packages.** `paddock bench app` passed its audit from the archive and from the unpacked Debian package, and Python committed through each one's library. The image was built, but not run.

## Saving 0.6.0

Saving had stopped working again, since an accepted loss now needs the migrations confirmed. `guarded/` has the fourth level's formats: keys, tags, a hold, rights, authors, weights of stores, their logs of changes, a bucket's lists, and a backup of only what had changed.

- An archive has its master key's URL, so the key is a file beside it, by way of `/proc/self/cwd`. A real Vault would have hidden Paddock's own way of wrapping.
- We expected the first backup after a start to read only what had changed, on stores as on a bucket. But stores keep that in memory, and their logs serve only their peers. So the test reads those logs from the directories.
- Archives that were saved with clocks 500 days behind and ahead opened too, so the test shouldn't age.

No archive has an issuer, a key that Vault or AWS wrapped, a record of names that left a list of leases, or a deleted tenant that has only its tags left.

In a fresh clone of a929a24c, the README's first command and its demonstration worked. Its tests passed in 21 minutes on two cores of a busy machine, which includes compiling them, and without the programs that only CI installs.
