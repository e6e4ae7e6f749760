# The engine's share of a commit

## The problem

SQLite, its pages and its connection took 37% of a posting's CPU over all nodes ([the profile](speed.md)). The aim was to
halve that. **It fell by an eighth.**

A posting on a 1 MB tenant reads about nine pages and writes about six. Each read page was copied once. Each written page
was copied twice more, into the journal and into a new frame, and then hashed and compared with its old version.

## How we compared

Runs of one build gave 197 to 228 µs a commit on a shared 32-core EPYC, so CPU time couldn't show a gain of 2%. We sampled
`paddock bench --cores 8 --clients 512` with `perf` instead, with the data in memory, and counted the engine's samples for
every 100 outside it. First reads from storage and page faults are left out. That figure repeats to within about 1.

For smaller effects, each request picked a variant at random and ran under a function of that name. Two names for the same
variant then differed by up to 0.5% of all CPU.

## What we kept

**A workspace** (`internal/worker/pages/workspace.go`). Taking a frame for each written page and freeing the old one cost a
contended lock, two misses in the table of frames, and a copy into cold memory. Now a request's first 16 pages go into
memory that all writers share, and applying one overwrites the page's frame, unless a snapshot can see it. The writer's two
tables are borrowed with it, so an open tenant no longer has its own.

The price is a new way to fail. `Apply` may need a frame after the record is in the log. A strained arena stages nothing, so
it would have to fill up in between. The tenant is then opened afresh from its log.

**The write turn's queue** reuses its waiters and its goroutines. A new goroutine had to grow a stack deep enough for SQLite.

| Samples for every 100 others, three runs each, in turn | Without the two | With them |
|---|---|---|
| Reading pages | 12.9, 14.2, 13.6 | 12.6, 12.8, 12.5 |
| Writing pages and the journal | 8.5, 8.9, 10.5 | 4.1, 4.0, 3.9 |
| Sealing and applying | 9.5, 9.9, 9.1 | 9.6, 9.3, 8.9 |
| Getting, attaching and scrubbing a connection | 6.7, 6.2, 7.0 | 6.4, 6.7, 6.6 |
| SQLite's own code, and binding | 27.5, 26.1, 26.4 | 26.8, 25.5, 25.0 |
| The queue, and growing stacks | 1.7, 1.7, 1.9 | 1.3, 1.4, 1.3 |
| All | 66.6, 67.1, 68.5 | 60.9, 59.6, 58.2 |
| CPU µs a commit | 112, 97, 110 | 95, 98, 99 |

That is about 5% of all CPU.

## What we left out

| Tried | Saved, of all CPU | Why not |
|---|---|---|
| SQLite pages of 1 KiB | −2% (one run) | Deeper trees, and a fixed cost for each page |
| The same, and stored pages of 1 KiB too | −1% (one run) | Copying was never the main cost. Checkpoints might gain, and weren't measured |
| Huge pages for the arena | 0 to 0.4% | Freed memory could no longer be returned in small pieces |
| Touching the frames that the tenant's last request read, so that the misses overlap | 1.0 to 1.2% (three runs) | It reads frames that may by now be another tenant's. Looking them up first saved 0.1% |
| Prefetch instructions for those whole pages, and huge pages too | 1.2% | The same, and assembly |
| Overwriting only the changed parts of a frame | 0 | |
| Choosing a connection by the real core (`getcpu`) | 0 | |
| Profile-guided optimisation, from the engine's own benchmarks | 1 to 2% of `BenchmarkPosting` | |

For three more we only measured the most that they could save, by leaving the work out:

| Work | At most | Why it stays |
|---|---|---|
| Zeroing `changes()` before pooling | 1.4% | SQLite restores the old count after each trigger, so a lazy way would have to tell one tenant's count from another's |
| Copying pages into the journal | 0.9% | They could be read back from beneath the pending layer, but every rollback would depend on that |
| Writing page 1 for its change counter | 0.7% | SQLite would then drop its cache at each transaction |

Those three and the touching together saved 3.6%. `locking_mode = EXCLUSIVE` was not tried: SQLite then keeps the file's size
between transactions, and the file is another tenant's by then. Keeping a connection for each hot tenant wasn't tried either.

## Wrong guesses

- That smaller pages would be the large gain, since they quarter the bytes. A cold page costs mostly its first byte: about
  0.8 µs, under a hypervisor.
- That prefetching would then hide most of that. Two of the nine pages are index leaves that no one can predict.
- That connections were cold because they moved between cores. Keeping each on its core changed nothing.

## What is left

Over 40% of the rest is SQLite's translated code, in which no function but its virtual machine has 0.5%.

## After the build of our own

The aim was 40 µs for the posting's SQL over 8,000 tenants. **It reached 45 to 50.** `BenchmarkSteadyPosting` on 8 cores of a quiet machine, three runs each
in turn: 50.9, 55.5 and 56.3 µs before [that build](sqlite-build.md#the-second-look), and 44.8, 50.5 and 48.2 after. On 2 threads it took 39, in one run.

Faster SQLite code gives little, because a posting mostly waits for memory:

| Share of the samples | Where |
|---|---|
| 20% | Reading pages that are in memory: 5% in the tables, 8% for a page's first byte, 6% copying it |
| 14% | Sealing and applying, which compares each written page with its old version |
| 9% | Pages that the tenant reads for the first time |
| 7% | JSON |
| 6% | The pool and its lock, on 8 threads |

Huge pages for the arena gave 2% (48.3 and 47.1 against 47.6 and 46.1), and were left out again. Not writing page 1's counter is now one hook away. We left it, since
that counter is what would catch a connection whose cache is of the wrong version. A flat page table and a pool without a lock might give 5% each.

## On the application's traffic, with loans

The aim was to bring a request from 266 µs, over the whole system, to about 160. **It is missed: a request takes about the same as before.**

We profiled all three workers at 1,700 commits a second, with `bench app --tenants 1000 --large-mb 3 --cores 8 --zones 1ms`. A request took 256 µs: 66 in the proxies, and 186 in the workers, of which the engine and the pages had half.

| Where, in µs a request | | Its floor, and why |
|---|---|---|
| The proxies | 66 | Not the engine's |
| The workers' system calls | 42 | Likewise |
| The rest of the workers: tokens, admission, routing, the log and the scheduler | 52 | Likewise |
| Requests that the writer runs for their clients | 62 | About 30, which `BenchmarkEngine` takes on one warm core. Plain SQLite takes 23 |
| Lent transactions, which run at the borrower and again at the writer | 21 | About 10, likewise |
| Commits' records, and standbys' copies | 9 | About 4 (estimated) |

So an engine that never waited for memory would give 208 µs, and one that took no time at all, 164. The goal needs the proxy to go as well.
The same code takes twice as long in a worker as in the benchmark. We take that for cold caches, since six processes share the cores and most requests begin with a wake-up, but the machine has no counters to show it.
The profile is flat. SQLite's machine has 5% of the engine's samples, copying pages 4%, finding statements 3%, and no other function 2%. Compiling has under 1%.

Two builds of `BenchmarkEngine` that run at the same time on one core get the same noise. With no real difference, their figures for the mix agreed within 0.6%.

| Tried | Gains by itself | Outcome |
|---|---|---|
| A stream keeps its stored SQL and its answer's room from one request to the next, and loans and replays size or reuse their buffers | 2, 3 and 5% of the mix in the engine. That benchmark has no loans | Kept |
| A held transaction's baton doesn't carry its stored SQL | 3, 2 and 5% | Not kept. A stream would lose those texts with its transaction, where the manual says that they last |
| The page cache's blocks are kept for reuse, and emptying it skips its empty buckets | −0.3, −0.6 and −0.3% | Not kept. Both together had 6% on a few large tenants, but only 2% on the mix |
| Profile-guided optimisation, from that profile | 1.5% of the workers' CPU, and −1% of the proxies', in one run side by side | Not kept. It adds over 8 minutes of CPU to a build |
| The program's code in huge pages | 2% of the workers' CPU, in one overloaded run side by side | Nothing to do: the kernel already mapped what `go build` wrote that way |

A wrong guess was that the engine had never been cut. It has been, in [several](statements.md) [rounds](request-path.md), and each idea that is left is worth about 1% of a request.
