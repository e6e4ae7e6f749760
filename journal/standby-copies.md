# Standbys that keep pages

**A standby applies its own log, lazily, to a copy of the tenant. A borrowed transaction runs on that copy, and a takeover adopts it.** When a worker with 8,000 tenants is killed, the longest wait is about a quarter shorter. The others' p99 is no better, and both goals are still missed.

## The problem

[A lent write turn](lent-turn.md) needs the tenant's pages in the caller's zone. And a tenant that fails over is cold: under an application's traffic, 64% of its 7 ms went on replay, page misses, schemas and what follows from those.
Only [large and demanding tenants](large-tenants.md) had warm standbys. Their writers sent each change a second time, in leads every 100 ms, from a goroutine for each standby.

A prototype applied each record as it arrived. That took 56 to 80 µs, and 230 kB for each tenant. A worker with 8,000 tenants stands by for 16,000, so not all can have pages.

## The choices

| Question | Choice | What else was considered |
|---|---|---|
| Where do the records come from? | They are read back from the worker's log. Taking a record only sets a flag on its tenant | Copying each into a queue as it arrives costs an allocation under the replicator's mutex, and memory with no bound |
| When are they applied? | Once 32 wait, or after 3 s, or when a borrower asks, which it does while its `BEGIN` is on its way to the writer | With 20 s, a takeover in the stampede still spent 60 µs on replay, a third of what it had with no copy. Quiet tenants' batches were of one or two records either way |
| How does a standby learn of a checkpoint? | The protocol tells it the position, and it reads the head from storage | The head could travel with that message. That saves a read for each checkpoint, but needs a level, and a second way for the level before |
| What becomes of its pages then? | They stay. Those that the checkpoint has count as stored, by their txids | Opening the head afresh is simpler, but a hot tenant would lose its pages every few seconds. Comparing pages' hashes with the new index would survive any gap in the log, but [equal hashes prove nothing](bugs/checkpoint-drops-update-with-same-page-hash.md) |
| What if the checkpoint trims records that the copy lacks? | The replica remembers where the last span's were. If the log has let go of them, the copy is built again | Keeping them in the log would let a cache hold up the protocol |
| Who decides which tenants have one? | The standby, from what it sees: its rank, its callers, and the writer's word in a loan that a tenant is contended | A message from each writer would know no more |
| Which standby takes over? | The first, as before. So that is the one that gets a copy for failovers | Asking which is warm would add a round trip to every takeover |
| When does the second standby get one? | At a caller's first transaction, or ahead of that once a quarter of the worker's tenants have had one | Only on demand, each tenant's first transaction from that zone isn't lent. In a visit of five minutes that is one in fifty, which would set the p99. That is reasoned: two pairs of runs were too noisy to tell |

A writer still tells a demanding tenant's standbys which files to fetch, since only it knows which its reads use. It sends them no changes. A move's target has no log, so it still gets leads.

A missing page isn't fetched from the writer. A small tenant is whole in the disk cache, and a store answers about as soon as the writer would. On slow storage, a large tenant is lent only once its files have been fetched.

## What keeps a copy right

A copy may hold records that never commit, so each use names the position that it needs, with its hash. Beyond that:

- **The tenant's id is compared too.** Every new tenant begins at the same position, so one that was deleted and made again could otherwise get its predecessor's pages.
- **The pages' checksum is compared** with the log's after each batch, with the writer's before each loan, and with each new checkpoint's, less the pages that have changed since.
- **Receipts and settings are read again from any head that differs.** A head's settings can change with no record.
- **The schema is read again if the header's stamp or dialect changes,** and not only its cookie.

`TestACopyIsRightOrRefusedInAnyHistory` compares each hold and each adoption with a plain model, through failovers that lose records, uploads, truncations, checkpoints, evictions and deletions. It also checks what the adopted state then stores.
With the hash of a position ignored, or a page taken for stored one txid early, the package's tests fail. `TestCopiesFollowRandomHistories` does the same on whole workers, with restores, moves and sleep.

## What it costs

| | |
|---|---|
| Applying a record, with everything in the CPU's cache (`BenchmarkApply`) | 8 µs alone, and 3 in a batch of 32 |
| The same under `bench app mix@1200`, on crowded cores, with the reads of the log and the surveys | 37 µs, or 1% of the workers' CPU |
| A copy of a small ledger | 88 kB of pages, and 10 kB of the heap |
| `bench crowd` at `--memory 3GiB`: a standby's peak, and its copies | 938 MB, and all 4,012 |
| The same at 512 MiB | 347 MB, and 1,141. The writer's 8,000 tenants were all served |

## Failing over

`bench stampede --cores 8 --large-mb 20 --via proxy` kills a worker with 8,000 tenants, which all send a request within a second. The goals are a longest wait of 1 s, and a p99 of 25 ms for other tenants.
These are single runs, with the logs in memory, on cores whose neighbours were overloaded. The same build varies by a third.

| Each row adds to the one before | Longest wait, s | Others' p99, ms |
|---|---|---|
| No copies | 1.58 | 126 |
| Copies | 1.62 | 108 |
| A warm tenant's first request runs on the loop | 1.17 | 137 |
| **The frontier's saves are 6 ms apart in a crowd, and not 2** | 0.98 | 98 |
| The third row, with half as wide a gate for failovers | 2.28 | 53 |

On a disk, two runs of each in turn gave 1.14 and 1.17 s, beside 1.49 and 1.40 before any of this. The others' p99 was 83 and 48 ms, beside 72 and 62.

**The cores are simply full.** From the moment that the kill is noticed, the workers use 4.5 of the 8, the stores 1.6 and the proxy 1, and threads are preempted for 5 to 20 ms. So the two goals trade against each other, and we kept the wide gate.
Of all that CPU, the stores and the workers' calls to them are now a third. Opening a tenant is 2%. What is left to gain is in the takeover: one call to storage for many tenants, or an answer before the head.

## What building them costs

Just after 2,000 tenants had woken, a request took 20% more CPU than before copies and loans, 56% more bytes crossed zones, and the p99s were 1.5 times as long. That is one pair of runs on a busy machine.
A copy fetches a small tenant whole, so the next thing to try is to fetch only what is read, or to pace the building by bytes.

## Wrong guesses

- **That copies alone would shorten the stampede.** In the first pair of runs, the longest wait was 2.0 s with them and 1.9 without. They saved about 0.7 s of the workers' first 7 s of CPU. That benchmark's tenants have a few records each and one schema, so most of their cost is the takeover itself.
- **That a failover's CPU was all that others waited for.** A trace showed about 20 goroutines runnable at any time on a worker's three threads, and convoys at the replicator's mutex. A warm tenant's first request waits for no page, so it now goes back to the loop.
- **That prepared statements had to be handed over.** The pool's connections keep them by schema, for all tenants. A copy needs only to have read its schema.
