# The checks for old copies of storage

**Problem.** A design review found that noticing [an old copy of storage](../docs/internals/storage.md#the-right-storage) took 1,800 lines in 13 files, under six private words.
Most were methods of one type in package `cluster`, which also checks storage's identity. The review said that each publish waits for an fsync and a second worker,
and proposed to check only at a start and now and then.

## The promise

| Option | |
|---|---|
| Check at a start and periodically, and have the operator declare a restore | The review put its saving at 1,200 lines. But a copy that is swapped in between two checks would take writes, and [one that lacks its last second](bugs/last-seconds-copy-of-storage-passes.md) would pass again |
| **Keep the promise, and gather its code** | Chosen. It saves no lines |

`storage/oldcopy` makes the calls, with one invariant to a file. `storage/oldcopy/watermark` has the decisions, with no I/O or clock: which marks count, the frontier, the tree, and who may vouch.
Package `cluster` keeps what is about identity, terms and eras, behind an interface of eight methods. So the guard's tests need no node.

| Was | Is |
|---|---|
| A landmark, or a mark | A mark. Both were a version of one head |
| A rumour | Gossip, or an aged mark |
| A circle; its keepers, with which a frontier was lodged | A topology; its mirrors |
| A look; a lookout's | A round; a full one |
| A stranger, which also meant a standby that is no buddy | An amnesiac |

Files and messages keep the old words in their JSON, and a test pins them. So nothing waits for a level.

## Sharing the fsync and the call

**Wrong guess.** The review, and we, took it that each head paid for its own. They were already shared among the heads that arrived during the last save. But a quick disk ends a save before many have arrived.
With 16 heads under way, 0.5.0 made 3,400 fsyncs and 1,800 calls for 8,000 heads, on the disk that the log needs.

Now a save that several have asked for is followed by a gap. A head that is alone waits for none. Each publish still returns only after a save that began once its head was in the frontier, on both workers.

`go test ./internal/storage/oldcopy -run none -bench Burst -benchtime 4000x` runs two workers on loopback, with a real disk, and storage in memory that takes 1 to 3 ms. It measures only this step of an open or a takeover.
The gaps were run in turn, three times each. These are medians, with the worst run in brackets. The machine's 32 cores had a load of 50 to 65, so the counts are firmer than the times.

| Heads at once | Gap | Heads for an fsync | Heads for a call | A publish's p50, ms |
|---|---|---|---|---|
| 1 | None | 1 | 1 | 4.4 (4.8) |
| 1 | **2 ms** | 1 | 1 | 4.3 (4.6) |
| 4 | None | 1.3 (1.3) | 1.6 (1.5) | 4.2 (4.4) |
| 4 | **2 ms** | 1.4 (1.4) | 1.7 (1.7) | 5.1 (5.1) |
| 16 | None | 3.6 (2.8) | 5.4 (4.9) | 5.2 (5.4) |
| 16 | 1 ms | 4.7 (4.5) | 5.6 (5.5) | 5.0 (5.1) |
| 16 | **2 ms** | 6.7 (6.3) | 7.0 (6.8) | 5.6 (5.8) |
| 16 | 4 ms | 10.5 (9.5) | 10.4 (9.7) | 6.6 (7.5) |
| 128 | None | 14 (13) | 39 (33) | 6.4 (19) |
| 128 | 1 ms | 29 (26) | 39 (35) | 7.3 (7.7) |
| 128 | **2 ms** | 43 (37) | 49 (49) | 7.2 (10) |
| 128 | 4 ms | 70 (65) | 68 (63) | 8.4 (8.8) |
| 1,024 | None | 63 (40) | 191 (167) | 40 (43) |
| 1,024 | **2 ms** | 148 (143) | 191 (182) | 32 (35) |

**Choice.** 2 ms. In a burst it leaves a half to a third of the fsyncs, and costs each head under 1 ms. It makes no burst quicker here, and its effect on CPU is within the noise.
What it should gain is the disk's time for commits, which we haven't measured. With 4 heads at once it costs 0.9 ms and gains next to nothing.

Two smaller changes went in before these runs, so all rows have them. Adding to the frontier no longer goes over all of it, and a publish starts no goroutine.
With no gap, the CPU for a head among 128 was 97 to 116 µs, against 139 and 166 in two runs of the earlier code.

**Not built.**

- One round for both the fsync and the call would give as few fsyncs as calls, with no gap. But a second worker that has paused would then keep heads from the writer's own disk.
- Sending only the frontier's new heads needs a new message, and so level 4. The whole frontier has about as many heads as are under way, at some 55 bytes each.
