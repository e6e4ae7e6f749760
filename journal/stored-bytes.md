# The bytes that a commit stores

## The problem

A checkpoint stored every changed page whole. A tenant with four indexes on random ids changes about eight leaves a commit, by 50 bytes
each, and hardly ever the same one twice between checkpoints. It stored 48 KB a commit, for 1.9 KB of log. The usual ledger stored its 50
hot pages every time: 2,190 bytes a commit, for 325 of log. The aims were 5 KB and 500 bytes, with no slower open, failover or restore.

All figures are from `BenchmarkStoredBytes` in `internal/worker/pages`, which runs real postings through SQLite and real checkpoints.
The machine was busy with other work, so bytes are exact, and times are good only within a table.

## Options, on paper

1. **Only the log at most checkpoints.** It comes to about 455 bytes for the ledger, and costs less CPU than before. But a failover would replay
   sixteen times the log. With random keys an image pays off only after about seven changes to each page, which at 5 GB is 600 MB of log.
2. **Layers of changes for each leaf of the index,** merged as in an LSM tree. To read one page, a worker must fetch and unpack the changes of 256,
   about 100 KB. A working set beyond memory would pay that at every miss.
3. **Changes inside the index's leaves.** A checkpoint touches nearly every leaf, so it would rewrite all pending changes each time.
4. **A chain of patches for each page.** The fewest bytes, but a read takes a call for each link, and the index must list them all.
5. **A whole version and two patches.** Chosen. A read is three calls at most, side by side. The second patch is rewritten at each change, and
   merged into the first when that has become cheaper. An index node is patched in the same way, or the index alone would cost 6 KB a commit at 5 GB.

The places of the patches are a second half of the node, and a half of zeros adds nothing to its hash. So an earlier release's node is
a valid one with no patches, and nothing is migrated.

A patch is computed from the old version in the disk cache, which promises nothing. Damage that the second patch happens to cover would
pass the page's checksum, and a new second patch would be built on it, for good. So each patch has four bytes of its input's hash.

## What each step gained

The ledger, with a checkpoint every 600 commits, over 48,000. One run each, except for the ranges, which are of three.

| | Bytes a commit | µs of checkpoint a commit |
|---|---|---|
| Whole pages, S2 | 1,190 to 1,240 | 4.0 to 4.2 |
| Patches that only look for shifted cell pointers | 879 | 5.6 |
| Patches that search for moved bytes | 735 | 6.1 |
| And Zstandard | 575 | 22 |
| **And the first free encoder, and patches up to the page's size** | 533 to 568 | 15 to 16 |
| The same with Zstandard's default level (not kept) | 569 | 23 |
| Garbage up to all of the live bytes, not half (not kept) | 509 to 532 | 15 |

Of about 550 bytes, 175 are the log, 170 whole pages, 55 patches, and 150 compaction, which moves a new row about twice. More garbage
would save 2 TB of a week's history at 60,000 commits a second, and cost more than that in 2 million idle tenants.

Zstandard costs about 10 µs a commit. That is 1% at 200 commits a second on a worker, and 6% at the peak. So a worker with over 1,500
commits a second for each core uses S2, and so do imports and large transactions, for which somebody waits.

| One 4 KiB page of random ids | Bytes | Compress, µs | Decompress, µs |
|---|---|---|---|
| S2 | 3,430 | 6 | 1.8 |
| Huffman alone | 2,755 | 23 | 9 |
| S2, then Huffman | 2,407 | 26 | 9 |
| Zstandard, fastest | 2,272 | 48 | 12 |

Random keys were tuned on a tenant of 150 MB with checkpoints four times as frequent, over the second half of 64,000 commits. One run each.

| Patches may take, of the page | Garbage allowed | Compressed patches | Log | Whole | Patches | Index | Moved | In all |
|---|---|---|---|---|---|---|---|---|
| 50% | 50% | Yes | 1,122 | 4,774 | 1,667 | 580 | 1,515 | 9,665 |
| 50% | 150% | Yes | 1,119 | 3,246 | 1,837 | 576 | 366 | 7,162 |
| 80% | 100% | Yes | 1,119 | 3,540 | 1,860 | 547 | 714 | 7,794 |
| 80% | 150% | Yes | 1,116 | 3,059 | 1,925 | 551 | 375 | 7,047 |
| 80% | 150% | No | 1,121 | 3,042 | 2,153 | 579 | 406 | 7,322 |
| 120% | 150% | Yes | 1,122 | 2,618 | 2,726 | 596 | 598 | 7,682 |

We kept the limit of 50% on garbage, since standbys and cold opens fetch whole files, and let patches reach the page's size, which suits the ledger.
At 600 MB that levels off at 7,000 to 8,600 bytes. At 5 GB, each 200,000 commits stored 3,489, 4,944, 7,512, 10,257, 8,433 and 8,354, in up to 1,768 files.

## Wrong guesses

- **That an insert changes one page a little.** We expected 20 patches for each whole page, and 4 KB a commit. But a leaf that fills up is balanced
  with both its neighbours, about every other commit. Each of the three then changes by several hundred bytes, and a split renumbers them. A page
  is stored whole about every sixth change. That, and not the inserts, is why 5 KB was missed. A patch that could copy from another page
  would remove much of it, as in the log. But a read would then need the neighbours, and theirs.
- **That the first minutes tell.** A tenant that was just imported stores 2.5 KB a commit, since no page is due to be stored whole yet.
- **That the stores' packs leaked.** See below.

## Splitting a leaf alone

The next aim was 3 kB for random keys, with no slower wakes or reads of the past. We first tuned the checkpoints again, on a tenant of 400 MB, over the last half of 240,000 commits, with a checkpoint at every 2 MiB of log. One run each.

| | Bytes a commit | A cold takeover reads, MB | The database at the end, MB |
|---|---|---|---|
| As it was: 1,100 of log, 2,750 of whole pages, 1,650 of patches, 500 of index, 1,550 moved | 7,590 | 490 | 634 |
| Garbage up to 150%, twice the files, and small patches compressed | 6,700 | 710 | 633 |
| The same, with longer patches, and first patches in files of their own | 6,790 | 710 | 633 |
| **A full leaf is split in two, with the checkpoints as they were** | 3,920 | 620 | 707 |
| That, and the tuning of the third row | 3,190 | 650 | 728 |

The tuning only traded bytes stored for bytes read, so it was dropped. The cost is made earlier, in SQLite, which shares a full leaf's entries with both neighbours and so soon has a full leaf again.
A split touches one old page, and comes a third as often. In a database of 32 MiB or more, a leaf of an index is now split if the new key is no part of a run. Keys in runs would leave half of each leaf empty for good.

On 12 quiet cores, old and new side by side, once each:

| Size at the start | Commits | Bytes a commit, last half | Checkpoint, µs a commit | Cold takeover, ms | Size at the end, MB |
|---|---|---|---|---|---|
| 40 MB | 48,000 | 7,730 → 4,030 | 282 → 221 | 148 → 162 | 91 → 107 |
| 400 MB | 104,000 | 6,770 → 4,970 | 377 → 304 | 478 → 424 | 489 → 603 |

**3 kB was missed.** The shorter run at 400 MB is all in the wave of splits that follows an import, when every leaf fills at about one time. That is also when the database is largest, by a quarter.
Cold takeovers and reads of the past replay a log in the same way. They touch a fifth fewer pages, but at these sizes they fetch nearly all files, which grow with the database. Wakes replay nothing, and weren't timed.
What is left is 750 bytes of log, 450 of index, and patches that are rewritten about five times. A fourth piece for each page would save some of that, for one more read.

A review read the patch against `balance_nonroot`. A balance of one page is what SQLite itself does below a new root, and the patch only chooses it more often. Nodes share pages and never rebuild them from SQL, so releases may split differently.
One run compared it with plain SQLite at all eight page sizes and three kinds of auto-vacuum, with overflowing keys, triggers, deletions and savepoints. The stock `sqlite3` found the same rows and sound files in all 24.

## Fewer files to merge

The old rule kept at most eight files under 4 MiB. A busy tenant now writes 2 MB of patches at a time, which die within minutes, and merging them
was wasted. So an image may have one more file for each 2 MiB that is live. Each catalog listed every file's leaves, which for hundreds of files would
have been more than the patches. Long lists are now in the files that they describe.

A tenant that goes to sleep stores its last changes whole, up to 512 pages, so that a cold open finds them in its first read, as before.

## What it costs elsewhere

The commit before the change and the one with it, in turn, on virtual machines of 8 cores with the servers on 6. Three runs each, unless fewer are listed.

| | Before | After |
|---|---|---|
| Peak on 3,000 tenants, once the log's size forces checkpoints: µs a commit | 277, 269, 264 | 219, 263, 220 |
| Stampede on 30 ms storage, with `--checkpoint-after=20s`: a quiet tenant's longest wait, s | 4.7, 6.5, 3.8 | 3.6, 2.5, 3.9 |
| The worker's memory with those 8,000 open, MB | 719, 724, 716 | 1,014, 710, 678 |
| First commit on 30 ms storage, p50 at 1 MB, ms | 108, 109 | 104, 105, 106 |
| The same at 1,000 MB | 397, 397 | 397, 360, 393 |
| The same after 300,000 commits | 328, 332 | 182, 328, 246 |

In two of the earlier format's runs at the peak, commits were refused for a full log. We didn't find what took the memory in the one run of 1,014 MB.

A takeover of the ledger makes 9 reads where it made 6, and fetches a third fewer bytes. The reads for one leaf were made one after another, and now go side by side.

A page that was stored by a checkpoint takes 12 µs to unpack, not 2. Reading a whole tenant of 35 MB from storage in memory fell from 550 to 910 MB/s to about 315.
A stream now unpacks on four goroutines, which gave 295, 513 and 500. A real fork of 100 MB takes as long as in release 0.1: 436 to 806 ms against 427 to 656, nine
each, with the same median.

With random keys a checkpoint takes four times the CPU, about a quarter of a core at 500 commits a second. Zstandard is over half of that.

## The packs

With 30 s of retention and tenants that woke and slept all the time, a store's packs seemed to grow by 6 MB a second after four minutes. We ran
release 0.1 with 1,000 tenants, `--idle-after 2s` and 250 commits a second for 335 s, once.

| After, s | 60 | 120 | 180 | 240 | 300 | 330 | 390 | 480 |
|---|---|---|---|---|---|---|---|---|
| The packs' length, MB | 215 | 559 | 964 | 1,399 | 1,859 | 2,087 | 2,158 | 2,158 |
| The disk that they take, MB | 214 | 387 | 463 | 565 | 551 | 637 | 170 | 153 |

It is no leak. Their length grows at the rate of writing, 7 MB a second, because deleted files leave holes, and an empty pack is removed only every
20 minutes. The disk that they take is the live data and about 65 s of writing: the retention, as much again for batching, and the janitor's
round. After the load it falls to one version of each tenant. With the new format the same run stayed between 367 and 415 MB from 150 s on, and ended at 114.
