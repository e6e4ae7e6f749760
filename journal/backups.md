# Backups

## The problem

There were none. The manual's advice was to export every tenant, which wakes two million of them, and loses their history, tokens and limits.

## What to copy

| Option | |
|---|---|
| An export of each tenant that changed | Simple to restore, but a 5 GB tenant with one new row costs 5 GB, and a tenant made from a template costs its whole size where it owns nothing |
| A snapshot of the stores' disks, or the bucket's replication | Differs for each kind of storage, isn't consistent for a tenant, and follows deletions |
| **Storage's own heads and files** | Chosen. Files never change, so "what changed" is "names that the place lacks", and history, receipts and shared templates come along |

The command goes through the workers' API, and not to storage, so that it needs a token in place of the secret. It costs the bytes one more hop.

Storage alone is up to a checkpoint's interval behind. Someone who runs a backup before a risky change expects everything so far, so each open tenant is asked for a checkpoint.

A head and its files are read at different moments, and history may expire between them. Files go only after a settled head has moved its oldest checkpoint (F4). So the
worker reads the head, lists the files, and reads the head again: if the oldest checkpoint is the same, the list has all that the first head names.

## The index

One object for each tenant would be two million reads a pass. One for all would be rewritten whole, and held in memory. The index is in parts that end at names whose hash is
0 modulo 256, each stored under its own hash. A pass merges the listing with the last index as both stream by, and rewrites only the parts that changed.

Pruning by date would let one wrong clock, or a month with no backups, take every old snapshot at once. So it counts days that have snapshots, and always keeps the latest.

## Measured

One machine of 8 cores, with three workers, three stores, the generator and the backup's directory all on its one disk. 200,000 tenants from a template, 10,000 of them with data of
their own, 2.5 GB in all. One run each, unless there is a range.

| | Time, s | Copied |
|---|---|---|
| The first snapshot | 52.5 | 2.5 GB |
| Nothing changed | 3.3 to 3.6 | Nothing |
| 4,400 open tenants, at 4,000 commits a second | 22 to 24 | 119 to 167 MB |
| `check` | 2.9 | |
| `export` of a 193 MB tenant, equal byte for byte to the live export | 1.6 | |
| `restore-cluster`, after every disk was emptied | 92 | |

During those two passes under load, the p99 of commits over 40 s was 42 and 45 ms, against 7 and 9 without. The pass makes 32 checkpoints at a time, and fsyncs its copies on the
logs' disk. Which of the two matters wasn't separated.

## Left open

A pass lists every head. On own stores that is 17 µs a tenant, but on S3 it is a GET each, so it is work for idle tenants. [A later change](lease-lists.md#backups) ended that.

## Admin tokens that come back

Admin tokens are derived from the secret and a generation, so a new cluster with the old secret starts at generation 0, which the old one may have ended. Restoring the backup's generation
isn't enough: a token rotated in and out after the snapshot would be the next to come. A restore jumps to a random generation, before the first tenant appears. An empty cluster with an old
secret and no restore still has nothing to remember by, and takes generation 0.
