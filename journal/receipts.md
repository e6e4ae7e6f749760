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

Clients' keys go into immutable segments in the checkpoints. Each key needs an index entry in memory, 8 bytes, which
is why plain keys, kept for a day, have a quota.

| `go test ./internal/base/receipt -bench Posting` | CPU, checkpoints included | In the log | In storage |
|---|---|---|---|
| Made by a worker | 0.9 µs | 92 bytes | none |
| Stamped | 2.1 µs | 104 bytes | 47 bytes |
| Plain, a day's worth held | 6.0 µs | 104 bytes | 47 bytes |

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
