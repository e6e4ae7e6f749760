# The log's front, hung disks and scratch files

An independent tester (a model) tried these changes on real processes, on four shared cores.

## Found

- A start that finds its log damaged releases those segments before it has noted the damage on disk. If its first write fails, the next start sees none. With two or three such logs, a new tenant came back empty in 8 runs of 8.
- A write to the spill file or the disk cache that alone hangs isn't noticed. The worker's tenants, or its cold ones, stay down while the status is well.

## What held

| Trial | Outcome |
|---|---|
| 51 kills and power cuts, 48 of them amid a release of segments, some on a full disk or with no room for the front's file | 8,067 acknowledged commits, none lost or doubled. No start called its log damaged |
| An upgrade under load from 0.2.0, and 9 more such faults | The same |
| An upgrade under load from 787b6407 | No commit lost |
| 16 hangs of 5 to 11 s, by `fsfreeze` or `strace`, while four tenants spilled over a million pages | 151 checks of their rows were right, as was `integrity_check` |
| 48 commits with a large temporary table. In 31, a close, truncation, write or read failed | Each was applied just when its answer said so |
| Workers, stores, coordinators and the proxy, with a full pipe as standard error | Each exited within a second of a failed start or SIGTERM, and a worker and a store of a failed fsync |
| A checked history of 150 s on 5 workers, under kills, power cuts, and full, hung and damaged disks | No wrong answer |

## Leads

- Going back to a build that doesn't note the front, and forward again, leaves a stale front. Every worker then calls its log damaged. Nothing was lost, and no release can go back so.
- In the trial with hangs, three large transactions ended after 21 to 28 s with 504 or 429, for lack of room for unsaved pages. How much of that was SQL wasn't measured.
- A kill or power cut in place of the first find's failed write wasn't tried. Nor were XFS, or a disk that really hangs on one file.
- The coordinator's etcd writes its panics to standard error past the queue, so a full pipe may keep it from exiting. It made no fsync while those were set to fail.
