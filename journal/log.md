# The worker's log

## The problem

A worker writes for thousands of tenants and stands by for twice as many. An fsync of a pre-written file took
0.27 ms, and of a growing one 0.51 ms, so a file per tenant allows a few thousand commits a second per disk. One
shared log batches them, but then one tenant can pin everyone's segments, a takeover would have to copy a tail
that is already there, and a large transaction stands in everyone's way.

## Finding a replica again after a restart

1. **Replay a list of commands** (attach, adopt from replica X, append, trim). The obvious design. It breaks as soon as
   the front of the log is deleted: an adoption refers to a replica whose attach entry has gone. Each deletion
   would need a snapshot of the whole index.
2. **Copy the tail at each takeover.** Simple, but a worker with 8,000 tenants and a minute of tail each would
   rewrite gigabytes in the two seconds that matter most. Not built.
3. **Entries that stand alone, joined by a hash chain.** Chosen. A record carries the position before it, and its
   own position is the hash of the two. A replica is only a mark that says where its chain ends. Recovery walks
   back from there.

With the chain, adopting a tail is one 60-byte mark. Moving an old record out of the way is writing it again, since
a duplicate is harmless. Damage costs only the entries that it hits, and [a start knows of it](bugs/damage-before-a-record-loses-it.md). And
every acknowledgement carries a hash of all that came before, so a standby that has stored anything else is noticed
at once.

A wrong guess: that a replica's records lie at rising offsets, so that its first record says which segments it pins.
A crash in the middle of a rewrite leaves the early records *later* in the log than the rest. Each replica now keeps
the minimum.

## Large transactions

The plan was a record made of 256 KB frames that interleave with other tenants', and for very large ones a commit by
checkpoint. That is two more mechanisms, and the second leaves a hole in the writer's own log, which C1 forbids.

Instead a change over about 1 MiB is uploaded as page files first, and its record only names them. The log, the
standbys and the takeover know nothing of size, the history has no holes, and a restore in place is one small
record. The cost is that such a transaction can't commit while storage is down.

## Keeping it bounded

Rewriting whatever is oldest, once the log is twice its live bytes, was rejected on paper: with a checkpoint each
minute and hot tenants trimmed far more often, live bytes are about a third of the span in the steady state, so it
would run for ever. The log asks for a checkpoint of whatever is older than about half its limit, and rewrites only what is
older than about eleven sixteenths, [a slice at a time](bugs/other-groups-outage-refuses-writes.md). Writers stop at seven eighths, and standbys at the limit, so what was accepted can commit.

"About" is three to five eighths, by a hash of the tenant's name. With exactly a half, 2,700 tenants that had woken together were all
asked in one review: see [speed.md](speed.md#a-burst-in-the-third-minute).

## An fsync with no blocked thread

A worker with 200 commits a second is idle between them, and each blocking call wakes Go's monitor thread. That thread, which no
Go profile shows, took 16% of the worker's CPU. Commit 8afdfd4 has the fsync by Linux AIO, and as a call hidden from the scheduler.

| 30 workers on ten machines of 2 cores, 5,500 commits a second | A worker's cores | Two machines' busy time, % of a core | p99, ms |
|---|---|---|---|
| **Plain fsync** | 0.206, 0.210 | 127 to 148 | 45, 76 |
| AIO | 0.184 | 122, 136 | 56 |
| AIO, and one thread for Go | 0.164, 0.156 | 138 to 147 | 59, 49 |

The worker's own CPU fell by up to a quarter, but the machines were as busy as before, since the kernel's threads now did the work. Earlier
rounds, which also hid the write, favoured AIO more (p99 41 and 50 ms against 121 and 80), but the rounds differed as much among
themselves. That didn't pay for 60 lines of `unsafe`, and for a gain that mostly left our accounts rather than the machine.
[A later round](light-load.md) made it pay, together with a single thread, and without AIO.

## New segments

A log grows for its first 4.5 minutes, and then lives on recycled segments. They are released in bursts, and with only eight kept
ready, some were removed and soon written anew. Up to a quarter of all are now kept.

Filling a segment takes 50 ms of a core, and workers with equal logs did it at the same moment. It now rests 10 ms after each
512 KiB, until the writer is within half a segment.

## Reading it back

Checkpoints and lagging standbys read records with `pread`, from the kernel's cache. Mapping the segments would be
faster per record, but counts gigabytes of log as the worker's memory, and turns a disk error into a signal.
