# What grows, and where it stops

## The problem

After ten minutes at half of the peak, the workers' memory, their disks and the files per tenant were all still growing.
The soak printed only totals, so a leak looked the same as new data. It now prints live data, and each kind of disk apart.

| What grew | Why | Where it stops now |
|---|---|---|
| Workers' logs | A segment stays until its last tenant has checkpointed | After 4.5 minutes. That was never a leak. |
| Workers' memory | The page cache kept every page that was ever written, up to its budget | At the pages written in two intervals, and those that are read |
| Disk caches, stores, files | Each checkpoint's file stayed alive for a few of its pages, until there were nine | At about four files, after some 15 minutes |
| Disk caches | A catalog that was read for an expiry stayed cached after its file was deleted | The sweep drops it. Found by reading; it was too slow to show. |

## Memory

A ledger fills pages and never looks at most of them again. At 20,000 commits a second, they would have filled a worker's
1.9 GB in about a quarter of an hour. That is a ceiling, but a poor use of memory, which the kernel could spend on the log.

Dropping all pages at their checkpoint would reload some 55 hot ones each time. Marking reads costs a cache miss on every
read, which is why it starts only once the cache is full. So a page that is in memory only because it was written leaves at
the checkpoint after the one that stored it, unless it has changed again. If it is read after that, it comes from the disk cache
and stays. In the soak that makes under 10 reloads a second.

What stays still grows slowly. In the last five minutes of one soak the three page caches went from 2,227 to 2,437 MB, while the heaps' targets stayed near 1,900 MB.
An index with random keys gets more leaves as its ledger grows, which is the likely cause.

Later, a page that was read once stayed for good, so we added ageing: a stored page leaves after two to four minutes unused. The marks are one bit for each frame, which stays in the CPU's cache.
It gained little in the soak, where nothing is read once. With 1,000 tenants at 2,500 commits a second, from minute 10.5 to 31.5, the caches grew from 325 to 381 MB without it and from 314 to 359 with it.
That is about what the index gains, at 25 bytes a commit, and at this rate each of its leaves is written about twice a minute. No cache can drop those without reading them again.

The budget's shares added up to 100%, with nothing for the program or for connections in use. A tenth is now spare. That isn't
a bound: on starved cores, a worker with a budget of 2 GiB had about 800 requests running at once and reached 2.5 GB. A cap
on them would let tenants that wait for storage lock out the others, so it was left.

## The indexes of pages

With a steady number of open tenants, the workers' memory was still rising after a quarter of an hour. We sent `bench app --tenants 1000 --large-mb 3 mix@300`, and took a worker's heap profile every two minutes.
Nearly all of the growth was one allocation: the cache of the nodes that index stored pages. A writer removes those that its checkpoint replaces. But a standby's copy reads each new checkpoint's and removed none, nor did a tenant that went to sleep.
So the cache grew to its limit of about 100 MB, which the collector's room for garbage triples. It now ages with the pages. One run each, on a busy machine:

| Minute | 0 | 5 | 10 | 14 | 18 | 22 |
|---|---|---|---|---|---|---|
| Three workers' memory before, MB | 2,183 | 2,479 | 2,717 | 3,146 | | |
| With ageing | 1,965 | 2,305 | 2,572 | 2,586 | 2,659 | 2,713 |
| One worker's target for its heap, before | 324 | 408 | 447 | 574 | | |
| With ageing | 306 | 348 | 423 | 372 | 407 | 427 |

What still grows after ten minutes, about 12 MB a minute in all, is of the order of the new rows in their two copies. With tenants that sleep and wake, the disk cache's own index also grows, by about 200 bytes for each 32 KB, until its second tidying at 20 minutes. We didn't run that case with the ageing.

## Files

A quiet tenant's checkpoint, after 315 postings, is about 240 KB: a span of log, the same 50 or so index pages as last time,
and 35 KB of new rows. Only the rows outlive the next checkpoint. The old rule allowed 1 MB of garbage and didn't count the span.

We replayed one ledger's real pages through 60 checkpoints of 315 postings, with a retention of 2 minutes. These are means over
that time, one run each. The rows of each group are comparable. In the second, the tenant's first megabyte stood for a template.

| Rule | Bytes written a commit | Files written a checkpoint | Files | KB beyond live data |
|---|---|---|---|---|
| No compaction | 1,143 | 1.03 | 31.5 | 8,747 |
| The old rule | 1,576 | 1.03 | 7.4 | 1,981 |
| The span counts, the floor is 512 KB, and all files under a third live go together | 1,760 | 1.03 | 5.5 | 1,488 |
| The same, and files no larger than what moves go along | 1,528 | 1.03 | 4.8 | 1,338 |
| The same, with moved pages in a file of their own, from 48 KB | 1,443 | 1.37 | 6.2 | 1,095 |
| The same, from 192 KB | 1,452 | 1.17 | 5.6 | 1,184 |
| | | | | |
| The old rule | 1,526 | 1.03 | 7.9 | 2,085 |
| The fourth rule above | 1,789 | 1.03 | 4.9 | 1,355 |
| With a floor of 384 KB | 1,574 | 1.03 | 4.9 | 1,293 |
| **With a floor of 256 KB** | 1,627 | 1.03 | 4.8 | 1,276 |
| With a floor of 128 KB | 1,626 | 1.03 | 4.8 | 1,276 |

The chosen rule keeps 39% less garbage and writes 7% more, or 12% more at 100 postings a checkpoint. With a long retention,
what is written is what is kept, so there it is a small loss on the stores, and a gain on the workers' disks and in the files
that a failover reads. Garbage isn't constant for ever: once live data is past 512 KB it may be half of that.

## Wrong guesses

- That moved pages need a file of their own, since beside hot ones they must soon move again. It was built. It saved 5% of the
  bytes for up to a third more files, and a file costs the stores far more CPU than its bytes do.
- That compaction was most of what is written. Without any, a commit still costs 1,143 bytes, most of them index pages.
