# Receipts

## The problem

A stock client never retries, so the worker that received its request does, under a key that it makes up. So every
write leaves a receipt. A posting's answer is 851 bytes. Kept for a minute at 40,000 postings a second, that is 2 GB
of memory, rewritten at each checkpoint, to serve the few hundred requests that a failover repeats.

And a receipt may be forgotten only if its key can never run again (E5). That takes a horizon, and the obvious horizon
is a time. But any node's clock may jump an hour either way.

## Horizons

| Option | Why not, or why |
|---|---|
| Stamps and horizon by the wall clock | A writer whose clock jumps ahead refuses every fresh request for an hour after it jumps back, since a horizon only rises. |
| Stamp with the last txid that the worker saw | No clock, but most workers' txid for a tenant is stale. They can restamp after a refusal, unless the first attempt went to a writer that died: exactly when it matters. |
| One horizon: the latest stamp that was pruned | Always safe. A worker whose clock is behind is refused, with the same flaw. **Kept for clients' keys**, whose stamps don't come from our nodes, or are compared across a whole day. |
| A horizon for each worker process, in its own sequence numbers | Compares no clocks. **Chosen for keys that workers make.** |

Numbering had a second use. Each key also says below which number its worker has finished with this tenant. The writer
drops those receipts at once, so it holds about one for each tenant and worker, not a minute's worth. After 1,000
postings from one worker, a checkpoint's receipts are under 64 bytes.

When to prune is a separate question from what is safe. A book counts the monotonic time for which it has been open,
across all its writers, and prunes by that. Only the time spent cold is invisible to it. For that it trusts the time
that several machines agree on, with three hours to spare. `TestExactlyOnceWhateverTheClocksDo` runs random requests, repeats, jumps,
checkpoints and takeovers. It checks both that nothing runs twice and that nothing young is refused.

## In a table, or beside the pages

Both were built. The table is commit 5a0464f, "Try receipts in a table inside the database", with `PADDOCK_RECEIPTS=table`.
It got every advantage that we could give it: the same packed answers, the same early pruning, neighbouring rows, and a
transaction of its own after the client's, so that `PRAGMA foreign_keys=off` still works.

`paddock bench --tenants 1000 --clients 64 --duration 20s`, with `GOMAXPROCS=1` for every node and checkpoints every 15 s.
Each pair ran at the same time on a heavily shared machine, so only the differences mean anything.

| | Beside the pages | In a table | Difference |
|---|---|---|---|
| Keys made by workers, CPU µs per posting | 403, 467, 496 | 440, 505, 549 | +37, +38, +53 |
| Stamped keys, CPU µs per posting | 292, 368, 518 | 326, 397, 566 | +34, +29, +48 |
| Keys made by workers, log bytes per posting | 612, 616, 655 | 609, 604, 658 | none |
| Stamped keys, log bytes per posting | 610, 630, 663 | 856, 845, 894 | +35 to 40% |

The table is far less code, and costs 8 to 11% of all CPU. It is also wrong in ways that no tuning mends. A request that
commits and then opens another transaction can't write its row. A restore brings back old receipts and forgets new ones.
A fork or an export takes them along. The tenant's own SQL can delete them. And a full database can't record that a write failed.
So receipts stay beside the pages.

Clients' keys go into immutable segments in the checkpoints. Each key needs an index entry in memory, which
is why plain keys, kept for a day, have a quota.

| `go test ./internal/base/receipt -bench Posting` | CPU, checkpoints included | In the log | In storage |
|---|---|---|---|
| Made by a worker | 0.9 µs | 92 bytes | none |
| Stamped | 2.1 µs | 104 bytes | 47 bytes |
| Plain, a day's worth held at three a second | 6.0 µs | 104 bytes | 47 bytes |

## A day of plain keys

A new key must be shown to be in none of the segments. That was a binary search in each, and a busy tenant's segments stop merging
at about 48,000 keys. So a commit went from 131 µs to 632 with 4.6 million held, and the quota had to be 5 million: under three hours of a hot tenant.

| Option | Why not, or why |
|---|---|
| A Bloom or fuse filter for each segment | Still 900 probes for a day, and their false hits add up. |
| One table for the whole day | One probe. But it can't be stored a piece at a time, so a new writer must build it from 43 million keys. |
| Indexes left on disk, read by block | No memory. But after a failover each commit waits for storage, in the write turn. |
| A 16-bit fuse filter for each run of segments | Half the memory. But it can't say which segment, and a key in 3,000 would be a false hit that reads megabytes. |
| A hash table for each run of 32 segments, searched as it is stored | **Chosen.** 4.25 bytes a key, written once, and about 60 tables for a day. By calculation one key in 130,000 is a false hit, which reads one segment. |

Only the last was built. `go test ./internal/base/receipt -bench PlainKeys`, µs for all that a receipt costs, one run each on a busy machine:

| Keys held | Before | With tables | And their misses overlapped | Memory before, MB | Now |
|---|---|---|---|---|---|
| Few | 5.7 | 5.3 | 6.9 | 1.6 | 0.9 |
| 1 million | 15.4 | 13.1 | 7.8 | 9.6 | 5.2 |
| 4.6 million | 42.6 | 16.0 | 6.1 | 38.5 | 20.4 |
| 15 million | over the quota | 17.6 | 10.1 | | 64.8 |
| 43 million | over the quota | | 12.1 | | 190 |

We expected the processor to overlap the misses of 50 independent tables by itself. It didn't: each scan ends in a branch on what it read,
and 45% of the profile sat there. A loop that only touches each bucket first removed most of that.

On real processes the old search cost several times the microbenchmark's figure, probably since SQL cools the caches between two searches.
The table has `paddock bench --tenants 1 --via plain --clients 64`, in CPU µs a commit, three runs in turn on a virtual machine whose host
was busy. To get there in seconds, a scratch build added 100 keys to each commit until the tenant was full.

| | Few keys | 4.5 million | Ratio in each run |
|---|---|---|---|
| Before | 413, 490, 494 | 818, 689, 767 | 1.98, 1.41, 1.55 |
| Now | 605, 316, 480 | 617, 365, 520 | 1.02, 1.15, 1.08 |

On another busy machine, with data in memory and no such help, twelve runs of 40 s took one tenant to 4.9 million keys at 263 to 422 µs, with no
trend. One run there, filled to 44 million with empty answers, cost 261 µs. Its writer, at 1.1 GB resident, was then killed, and the next keyed
write was answered in 351 ms. Slow storage will take longer over those 190 MB.

Tables past a worker's pool [go to its disk](bugs/memory-outside-the-budget.md). Warming fetches the tables ahead, but not the
receipts, which are 2 GB for such a day.

## Wrong guesses

- Answers were first packed with S2 and a fixed dictionary. The microbenchmark said 1.0 µs for everything. In a real worker
  it was 9% of all CPU: the encoder clears a 64 KB table on each call, which is cheap only while it is in the cache.
  Replacing 19 fixed phrases by one byte each gives the same size and touches no table.
- Forks, revocations and limits had no receipts, since "running twice does no harm". The fault test on nine machines found
  a deleted tenant alive again. A cut-off writer had sat in a fork while its successor made the fork and the client deleted
  it. Now they have receipts, and a fork's claim of the new name counts only if its source still serves afterwards.
  One gap is left: if a writer dies between making a fork and noting it, and somebody deletes that fork before it was
  acknowledged, the repeat makes it again.
- "A stamped key can only be in a segment whose stamps reach its own, so a fresh one reads nothing." That holds only for
  a client that keeps its stamp. One that stamped each send anew was answered from memory before a checkpoint, and ran again after it,
  which is the worst way to fail: it passes every quick test. Stamped and plain keys also sat on separate shelves that never met.
  Refusing a changed stamp would need the same search as answering it, so now every client key is looked for in both. To keep a
  cold open cheap, a segment that could be forgotten without refusing the key is skipped.
- The writer's own wall clock dated segments, and decided when they had expired. A month ahead, it forgot a day's keys at once,
  and could raise a horizon a month into the future. A month behind, it dated new segments so that the next writer forgot them.
  Now nothing is forgotten but by a time that two machines agree has passed, and a segment that was saved while only one clock could be
  heard has no date at all: it expires by open time alone.

## One exit

C4 and C5 were applied at eleven places, and an operation that forgot them still had its answer sent. Now the engine waits for nothing:
it returns what its answer rests on. Every outcome goes through `tenant/exit.go`, whose zero value is the strictest proof, and an
administrative operation is taken to reflect the whole tenant unless it ended the tenure. The one wait left outside is for the content
of a fork or a restore, which leaves by another way than the answer.
