# How a store keeps files

8,000 open tenants checkpoint 133 times a second, about 128 KB each time, on three stores. A data disk may have as few
as 524,288 inodes. All figures are from a 32-core EPYC virtual machine that was busy with other work, on ext4 with no
journal.

## First version: a file each

Files up to 16 KiB went into Pebble, since ext4 has an inode for every 16 KiB, and larger ones into a file each, with
an fsync of the file and one of its folder. It is in commit 21082c6, "Let a full group learn that its slots have left,
and test marks and checksums".

Under `paddock bench` the three stores took a quarter of the cluster's CPU. We suspected Pebble's compactions, checksums
and hedged duplicates. `perf` showed none of them: 26% was creating, writing and syncing the file, 22% context switches,
and 10% the collector, which ran six times a second on a heap of a few megabytes.

## Ways to make 128 KiB durable

A loop of 400 writes, 5 ms apart, three times over. The loop alone costs 129 to 148 µs.

| | CPU µs per write |
|---|---|
| New file, fsync, fsync of the folder | 1,051 to 1,246 |
| The same with no fsync of the folder (not safe everywhere) | 911 to 1,037 |
| Append to a pack, fdatasync | 551 to 597 |
| The same into space from `fallocate` | 502 to 560 |
| The same with `O_DIRECT` and `O_DSYNC` | 472 to 517 |
| Overwrite a pack that was written beforehand | 458 to 498 |

We chose the plain append: the rest gain little, and the last writes everything twice. Packs usually need compaction, but a
hole punched where a file was gives the space back at once, and nothing ever moves. We didn't try large values in Pebble:
they would be written at least twice, claims would wait behind them in its log, and one bad byte would cost the whole
index instead of one file.

Small files stayed in Pebble, until [erasure](erasure.md) ruled that out. There they needed one fsync instead of two. In `BenchmarkFiles`, a put on all three stores costs
837 µs of CPU at 16,384 bytes and 1,557 µs at one byte more. With a file each, that byte made it 3,989 µs.

## The fence

A put first read two stores for the fence, and again afterwards for the seal of a moving slot. Now each of the two stores
that take the file checks itself afterwards, and the first also before, which is the same quorum with no messages of its own. A deletion still
reads two stores first, since it spreads from one.

## Result

One store's CPU per file, with its publish, under `paddock bench --cores 8 --rate 8000 --tenants 2700
--worker-arg=--checkpoint-after=20s` and `perf`, one run each: **2.56 ms before, 1.62 ms after** packs, the cheaper fence
and a collector that lets the heap grow tenfold.

We had hoped for 0.5 ms, which is about what the bare append costs here. Of what is left, 28% is Go's scheduler and
monitor thread around blocking calls, 27% the pack, 21% the network and 7% Pebble's log. At this rate nothing batches, so
the next gain is in fewer or smaller checkpoints.

## Fresh memory

At the peak, 28% of the stores' CPU went on the first touch of memory, which is slow in a virtual machine: 20% for the kernel's
cache of the packs, and 8% for a heap that could grow tenfold. A name is always read from the same store while that is well, so the
other two now drop their copy from the cache once it is synced. Writing packs went from 1.6% of the cluster's CPU to 0.7%, at twice
the bytes. The heap now grows fourfold. `O_DIRECT` everywhere would have sent a failover's reads to the disk.

That brought two reads from the disk for each file: appending made ext4 fetch the last, partial block of the file before. Files are now
padded to whole blocks.

Three stores in one run, with 1, 2 and 8 threads, took 7.0, 8.1 and 8.9 s of CPU in 30 s. That is at most 2% of the cluster's, and one
thread would slow a catch-up, so they keep all.

## Deletions

A file on one store only may be a write that lost its second copy, or a deletion that one store missed. So a deletion
leaves a mark, which wins over any copy. Marks last an hour, and longer while a peer is away. A week of them, at 133 a
second, would be 80 million, and every pass between peers reads them all.
