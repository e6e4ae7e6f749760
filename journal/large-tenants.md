# Large tenants with random keys

## The problem

Every figure had been taken on a ledger of 1 MB with rising keys, or on one padded with blobs. Such a commit touches the same few pages as the one
before. With four indexes on UUIDs it touches eight leaves that nobody has read lately, and each was a call to storage, made in turn, with the write turn held.

`paddock bench large` has that tenant. At 87dad97, with 500 commits a second offered:

| Tenant | Storage | What happened |
|---|---|---|
| 570 MB | Own stores | Waits of 6.2 s when opened cold, 1.6 s after a kill, 0.7 s in a move |
| 570 MB | 30 ms | About 3 commits a second from the cold open on. 11,449 requests failed in half a minute |
| 4.7 GB | Own stores | Never caught up; 4,170 refused |

The limit is plain: 2 ms for each commit, and eight to twenty calls. No tuning of one call gets there. The pages must be there beforehand, or be fetched side by side.

Unless it says otherwise, each figure below is one run, on a virtual machine of 8 cores that holds all eleven nodes and the generator, so that a worker has
two threads. The first ones are from a busy machine of 32 cores. Small differences mean nothing.

## Beforehand: warm standbys

| Option | |
|---|---|
| Every standby applies its log | It would cost every tenant three times the memory, and put pages inside the protocol. Most tenants open in one read anyway |
| A standby applies its own log, for chosen tenants | No second stream. But the target of a move has no log, so there would be two mechanisms. Not built |
| Copy only the files | Leaves the replay of up to 3 MB of log, 20,000 pages at 15 to 30 µs, inside the pause. Enough for a kill, not for a move. It is what the second standby gets |
| **The writer sends its head and its changes, as a hint** | Chosen. It repeats 0.75 MB a second, and needs no new rule: the new writer uses the result only if its own log has the same change at that txid |

With the check of that change taken out, `TestAFollowerNeverOpensAnotherHistory` fails within ten cases.

A follower doesn't move its database from one checkpoint to the next. It drops it, and opens the new head. That costs nothing but the pages that it would have
replayed anyway, and saved a second path through the code that frees pages.

*Who is warmed.* Size and rate both pick the wrong tenants: a ledger of 1 GB at 500 commits a second takes over in 0.2 s, and the usual benchmark's hot tenants
would have paid for nothing. What a takeover pays for is stored pages that changed, so that is what counts. A ledger with rising keys has about 60.

*Which files.* Those of which the writer's disk cache has any part. That needs no record of its own, passes to the next writer, and outlasts a restart. For this
tenant it is the indexes, under half of the bytes.

570 MB on 30 ms storage, with warm standbys and whole files but nothing else: 119 ms after a kill, 891 ms after a pause, 104 ms in a move, 66 ms in a restart. Nothing
was refused. The cold open still took 7.5 s.

## Side by side: rehearsals

| Option | |
|---|---|
| Fetch the whole tenant when it opens | A first commit would cost gigabytes, and a working set beyond the disk cache would still stall |
| Fetch whole files after some misses | Built. Alone it gave the 7.5 s above, since the misses that find the files come one at a time |
| Abort at a miss, fetch, and queue again | One page for each try, and a connection lost with each |
| **Run on a snapshot first, and roll back** | Chosen. It finds all of a request's pages, with no guessing about b-trees |

The longest wait in a cold open at 570 MB and 30 ms fell from 7.5 s to 1.5 s. With a disk cache of 128 MB, half of the working set, rehearsals alone keep up
with 500 commits a second at a median of 65 ms.

What went wrong on the way:

- **A rehearsal was cut off after 3 s.** At 5 GB the first ones take about that long, since they walk eleven cold trees. Those that were cut off then missed in the turn,
  and it fell to 8 commits a second behind 900 finished rehearsals. Now only the request's own deadline ends one.
- **256 at once on own stores** kept two threads from reading the answers. The number now follows storage's latency, from 16. The longest wait fell from 1.6 to 0.8 s.
- **Whole files starved the misses.** They came at 550 MB a second while the tenant committed 27 to 79 times, and a miss on own stores took 30 ms. Each piece is now followed
  by a pause of 16 times the misses' lag. In the same step, replies stopped being copied twice and the cache got larger writes. At 5 GB the longest wait fell from 3.5 to 1.6 s
  on own stores, and from 7.9 to 3.4 s at 30 ms.
- **Standbys copied from the same store meanwhile.** They now wait up to 15 s for the writer to have its own.
- **One pool for buffers of 32 KB and 2 MB** spent a tenth of the CPU making large ones again.

A rehearsal can't know what the writes before it will do. Behind a backlog of a thousand, about one commit in a hundred should split a leaf that it didn't split in its
rehearsal, and waits in the turn for two neighbours. That is computed, and fits the rates seen, but wasn't counted.

## While nothing fails

The p99 was 12.7 ms beside the plain posting's 2.5, with a spike at each checkpoint. After one, 20,000 pages were tidied under the database's lock, and dropped from memory
to be read again. Doing that 256 at a time, and keeping a scattered tenant's pages, gave 5.1 ms.

Then workers began to run on one thread while their load is light, and a checkpoint or a follower's replay had commits wait behind it. One run on each of two machines:

| | p99, ms |
|---|---|
| Nothing more | 32, 20 |
| Pause the background work every 400 µs ("Pause a large checkpoint, and a follower's replay") | 21, 16 |
| Ask for the second thread as each begins | 12, 13 |

Asking for it with every lead, ten times a second, gave 6.7 to 8.3 ms on the quieter machine, with the pauses or without. So they were taken out again.

## What it cost others

`paddock bench moves --size-mb 200` has rising keys, and should have noticed nothing. Its slowest commit rose from 15 ms to 104 and 173. The hot pages that warm a
target counted as misses, so it was fetching whole files just as it took over. Warming and reading ahead no longer count, and quick storage needs eight times the
misses. With a second thread for both ends that left 20 and 32 ms, beside 14 and 37 before. The p99 during the moves is still higher, 11 to 13 ms beside 2.5 to 5.4, for a reason
that wasn't found. Rehearsing only after 16 misses on quick storage made it worse in three runs of three.
It was gone after the work on threads and on [first touches of memory](bystanders.md): in three runs of each in turn on a small machine, the p99 was 4.4 to 6.1 ms beside the release's 5.3 to 8.2, and the slowest commit 11 to 21 beside 23 to 27.
A pair of runs midway was level too, at 11 ms each, so no one change can be credited.

On 30 ms storage the same moves had taken 130 ms and now took 180 to 220, since a checkpoint now drops more pages from memory, and so from the list of hot ones. Listing
them before the checkpoint too gave 165 to 175. Copying the files as for a demanding tenant gave 69, 75 and, on a busy machine, 210.

## The disk cache after a restart

A file for each cached file would have made a stampede of 8,000 create as many. The slots stayed, and got a second file of entries that nothing syncs. A wrong entry
is only damage, which every reader already checks for. The hard part was erasure: a worker that restarted every nine minutes would never have tidied. So the time of the
last tidying is on the disk too, and a cache that is overdue is emptied.

Its own gain wasn't measured: in the benchmark a restarted worker comes back as a standby or as nothing, and would copy what it lacks in seconds.

## What is left

A cold open of 5 GB needs about 12 s of CPU in its first seconds, a fifth of it the kernel's for filling the disk cache. Fetching 4 KB for a miss in place of 32, and
putting off whole files until the backlog is gone, might halve that. On slow storage the first write also walks eleven cold trees, which takes 2 s.
Fetching the index's nodes together when a large tenant opens would remove half of those. Neither was built.

## Wrong guesses

- That the standbys were the larger part. They worked at the first run. The cold open of 5 GB took five tries.
- That more parallelism would help it. Nearly every gain came from doing less at once.
- That a slow kill, of 1.1 s, was real. A request was still under way when the next event, a pause, began.
