# The page format

## The problem

A cold 5 GB tenant must commit within 50 ms, so nothing may be read in proportion to its size or its history. A worker
holds 8,000 tenants of 1 MB in 2 GB, so it can't keep them whole in memory. Each of them checkpoints about once a minute,
and that work counts towards 190 µs of CPU a commit.

Unless a command is given, figures are from `go test ./internal/worker/pages -run xxx -bench .` on a 32-core virtual machine that
other work was loading. They are good for comparisons within a run.

Pages have since got patches, and checkpoints Zstandard: see [stored-bytes.md](stored-bytes.md).

## The index

1. **Sorted runs, as in an LSM tree.** Each checkpoint is a run with its own index, and a lookup tries the runs in turn.
   Weighed on paper only. The head would list hundreds of files for 5 GB, a lookup costs reads for each run, and merging
   the bottom run takes so long that it needs a background job, with its own races against checkpoints and deletion.
2. **A copy-on-write page table.** Chosen. A lookup is a branch, a leaf and the page, at any size. A node is itself a
   4 KiB page, so it is stored, checked and moved by the same code. Each checkpoint empties a few files into the one that
   it is writing anyway, so there is no compaction job. The cost is a leaf rewritten for each changed region: at worst
   one for each changed page.

`paddock bench cold --cores 8 --runs 1 --rounds 12` gave a first commit's p50 of 10.5 ms at 1 MB, 12.5 ms at 5 GB, and
13.6 ms after a million commits. With `--storage-delay 30ms --rounds 5` they were 102, 356 and 168 ms: there the size shows,
since SQLite finds each b-tree page only after reading its parent.

With ten random pages of a 2 MB tenant changed at each of 500 checkpoints, 3.8 bytes were stored for each byte of changed
pages, index and moves included, and the tenant never had more than 20 files, with 5 checkpoints of history (`TestFilesLevelOff`).

Pages are compressed one by one. Larger blocks would compress better, but a miss would decompress several pages, and
moving a page would mean compressing it again. That was not measured. A ledger shrinks to about 70%.

A database is a file of bytes to this layer. That made other page sizes, and SQLite's unwritten page at 1 GiB, need no
code. The trap is a file that shrinks and grows again, and then shows old pages from an earlier checkpoint. So growing
writes an explicit page of zeros, which costs a table entry and no storage.

## The change

A posting writes about six pages. The mean size of its change:

| Encoding | Bytes | |
|---|---|---|
| Byte ranges | 1,200 | The estimate made before any code |
| Ranges, and moves for shifted cell pointers | 817 | The median was 271 |
| The same, and a search for moved bytes within the page | 703 | Dropped |
| The same, with rewritten pages searched as one group | 325 | Chosen |

The gap between mean and median came from 7% of postings, which rewrite whole index pages. The first guess was
defragmentation, but a search within each page saved little, and indexing every byte instead of every fourth gave 699. The
bytes weren't in that page at all: when SQLite balances a b-tree it renumbers the siblings, so a page's new content is
mostly its neighbour's old content. Laying such pages end to end and encoding them as one finds it. In three runs each, a
posting's reads, writes and change took 15.9 to 16.8 µs before and 15.7 to 17.0 µs after.

Replay takes about 2 µs a posting and 0.25 ms for a small tenant's hot pages. It patches in place and hashes each page
once, at the end. The aim was 10 ms for an 8 MB tail. Such a tail now holds 20,000 postings or more, and takes 37 to 52 ms.

## What a checkpoint costs

With a checkpoint every 184 postings: 3.0 to 3.9 µs and 1,090 stored bytes a posting. Most of those bytes are the same 50
or so hot pages each time, since each account has its own leaf in the index.

Checkpoints that store only the log would save them. They were not built. They save no request to S3, and each failover
would need more reads from storage and a longer replay. Checkpointing less often saves the same bytes and the requests
too, with no second kind of checkpoint.

## Memory

Those hot pages come to about 240 KB a tenant, or 1.9 GB for 8,000, and all of them are unsaved most of the time. So a cache that could only
evict clean pages would not fit, or would force checkpoints. Any version of a page can go to a spill file instead. With
128 KiB of memory a tenant, a posting took 24 µs against 19 µs.

Two wrong guesses about memory:

- **That huge pages would help.** 19.6 to 20.8 µs a posting with them, 20.2 to 21.4 µs without. That isn't worth touching
  2 MB of fresh memory at once under a tenant's lock.
- **That a cold scan waits for storage.** On a real cluster, 620 MB of rows took 2.9 s, and the profile's largest item was
  the first touch of the cache's memory. A long scan now enters memory only when it is repeated, and the scan takes 2.0 s,
  or 2.2 s when each call to storage takes 30 ms. From memory it takes 1.2 s, which is SQLite's own work.
