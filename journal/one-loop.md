# One I/O loop, or its parts

## The problem

A prototype on one epoll loop took 109 µs a commit at the peak, where its goroutines took 145, and under half as much at light load. In the real
worker a forwarded commit was handed from one goroutine to another eight times, and six of those then yielded so that others could join their batch.
With more than one thread, Go wakes another at each hand-over.

Reading Go's scheduler showed that it is such a loop already. A thread that returns from `epoll_wait` with one ready goroutine runs it and wakes nobody.
With several, it wakes threads for the rest. So "inline when quiet, and batches when busy" needs no library and no second poller, only fewer hand-overs.
An event-loop library would have replaced fasthttp and the peers' TLS sockets, and was not built.

## How we compared

One cluster changed its setting every second, in random order. A figure is the mean of the middle half of 6 to 16 seconds. CPU is that of all nodes,
through any worker, with the thread count fixed. The first two tables are from a virtual machine of 8 cores with the servers on 6, and the third from a
busy one of 32. Each is one run, and differences under about 3% are noise.

## The parts

| Part | How |
|---|---|
| The log starts its own write | `Log.Sync` seals the batch and rings the log's thread. Whoever hears that it is done starts the next, before it sends any answer |
| A small frame is written by whoever has it | The replicator queues under its mutex, and pushes as it leaves. A write that the socket won't take whole is left to the connection's writer |
| SQL runs on the goroutine that read it | Not kept: "Try running SQL on the goroutine that read the request" |

Answers already left from the goroutine that learns of the commit. A stock client's answer is still handed to its connection's goroutine, which fasthttp requires.

| 600 commits a second | CPU µs | p50, ms | p99 |
|---|---|---|---|
| One thread, with hand-overs | 1,286 | 1.77 | 3.2 |
| One thread, log and frames inline | 1,345 | 1.76 | 3.1 |
| Two threads, with hand-overs | 1,786 | 1.97 | 3.4 |
| **Two threads, log and frames inline** | 1,513 | 1.79 | 2.9 |
| And no timer for the spare | 1,448 | 1.78 | 3.4 |
| And SQL inline | 1,471 | 1.84 | 3.1 |

| 5,000 a second | CPU µs | p50, ms | p99 |
|---|---|---|---|
| One thread, with hand-overs | 484 | 1.70 | 5.6 |
| One thread, log and frames inline | 481 | 1.63 | 5.7 |
| Two threads, with hand-overs | 614 | 1.69 | 4.9 |
| **Two threads, log and frames inline** | 603 | 1.61 | 5.4 |
| And no timer for the spare | 602 | 1.63 | 4.9 |
| And SQL inline | 568 | 1.63 | 5.1 |

| The peak, CPU µs | Any worker | Go client | Any worker, another run |
|---|---|---|---|
| Frames always left to the writer | 178 | 118 | |
| Inline up to 6,000 a second on a connection | 173 | 121 | 197 |
| Always inline | 192 | 127 | 215 |
| Up to 6,000, and SQL inline | | | 204 |
| Up to 6,000, on one thread, for half the commits | | | 182 |

The log and the frames were switched together, so we don't know their shares.

## What we chose

The log and the frames. They save 15% on a quiet worker that has several threads, as one with reports or checkpoints does, and about 0.1 ms of p50.
On one thread they gain no CPU. At the peak batches matter more, so a connection with over 4,000 writes a second is left to its writer.

Inline SQL saved 6% at 5,000 a second on two threads, and 2% on three in another run. It saved nothing at 600, and cost 3% at the peak. The experiment was also unsafe:
a request that waits for its turn, for storage or for a core holds up all else on its connection, and each such wait would have to hand the reading on.

## Wrong guesses

- That hand-overs were most of what several threads cost at 5,000 a second. Without them two threads still take 18% more than one. Two events at once
  are common there, one thread batches more, and a request's memory moves between cores.
- That the prototype's gain at the peak was the loop's. One thread, with no hand-over between cores at all, saves only 8% here. The scheduler is 3% of the profile.

## The second round: a loop of our own

The leader and its helpers have since become [equal runners](all-cores.md).

[An application's traffic](app-baseline.md) showed what the posting had hidden. At half of its peak a worker used nearly two cores on three threads, and each request was handed between them four times.
The scheduler and its wake-ups were only a tenth of the profile. But the same SQL took three times as long as it does alone, since it always began on a core with cold caches.

### The options

| | Why, or why not |
|---|---|
| One thread for Go, and more only for long work | Go then wakes nobody. But every checkpoint and collection shares that thread, a change of their number stops the world, and a worker needs more than one core |
| A few loops, each owning tenants and sockets | A proxy's connection and a peer's carry every tenant, so most requests would cross between loops, or each loop would need connections and fsyncs of its own. Batches would shrink, and a busy tenant's neighbours would wait while other loops idle. Not built |
| An event-loop library | Those that we know run callbacks that must never block, and SQLite may block in the middle of a statement, for a cold page |
| **One loop that any goroutine can run** | It needs no ownership, so the locks and the blocking code stay as they are. One thread does all the work until there is a queue |

`base/loop` has its own epoll set. Jobs and sockets share one queue, and writes, the fsync and the confirmation are deferred to the end of a round.

- **A job that blocks keeps its goroutine, and the loop moves to another.** That is what made inline SQL unsafe in the first round. About ten places call `loop.Block`: the write turn, storage, the disk, memory, and SQL past 0.5 ms.
  A watchdog covers the rest, so a forgotten call costs a millisecond and never a deadlock. It is a timerfd that running jobs keep pushing back, so it wakes nobody until it is needed.
- **A helper joins when a job has waited 0.4 ms,** and leaves when the queue is empty. So a worker still uses all its cores at the peak. The sockets stay with the first runner, the leader.
- **Workers and proxies no longer change their number of threads with the load,** since an idle thread is now never woken. Ten calls that asked for more are gone. Stores and coordinators keep the governor.
- **There is one entry, and nothing waits for an answer.** `front/entry` replaced two copies of tokens, memory and auditing. The router's blocking form went too, so a forwarded request needs no goroutine either.

### What each part gains

Separate runs of one build differed by up to a half, as the host's load changed. So up to four clusters stayed up on the same 8 cores, with 600 tenants each, and took turns under `bench app` for 2 s each.
The figures are the workers' CPU in µs a request, for each turn. Compare only within a row.

| Change | Load | Without | With | |
|---|---|---|---|---|
| The loop, shared rounds, and a first part of the new statement cache, which was about a tenth | `mix@1000` | 325, 316, 269 | 194, 187, 179 | Reads' p99 fell from 3.7 to 3.3 ms |
| The same | `posting@600` | 874, 723 | 998, 674 | Nothing, since that load already ran on one thread |
| A busy loop waits in the kernel, and not through Go's poller | `mix@1400` | 216, 196 | 200, 172 | |
| [Shared rounds](confirming-reads.md), once writes are batched | `point` | 58, 54 | 48, 54 | |
| The same | `mix@1400` | 191, 175 | 200, 172 | Nothing: the packets were already shared |
| Fixed threads | `mix@1000` | 194, 187 | 198, 175 | Reads' p99 fell from 3.3 to 2.9 ms |
| No [kept byte](packets.md) on a busy link | `mix@1000` | 198, 175 | 191, 165 | On loopback, where a bare acknowledgement is cheap. Quiet links keep it |
| The first runner stays, and its helper leaves | `mix` | 191, 168 | 189, 152 | Near the noise |
| Sockets are read before a round's writes | `mix@1400` | 207, 186 | 206, 190 | A transaction's p99 fell from 36 to 27 ms |
| Helpers take only jobs | `posting`; `mix` | 180, 180; 129, 130 | 174, 170; 125, 126 | |
| Rounds of 1 ms and helpers after 1 ms, against 0.25 | `point`; `mix` | 41, 36; 125, 126 | 33, 34; 117, 112 | At `mix@1400` reads' p99 rose from 3.0 to 3.8 ms. So we took 0.5 and 0.4, which weren't measured |
| Work from another goroutine gets a runner on that goroutine's thread, in place of an eventfd that woke the leader | The posting with the Go client, in separate runs on a busy machine: commits a second | 31,006; 37,066 | 42,033; 44,892 | It is also less code |

### What gained nothing

| Tried | Result |
|---|---|
| A nap, so that rounds are at least 0.15 or 0.4 ms apart (a scratch build) | 163 and 150 µs against 159. A transaction's p50 rose from 12.3 ms to 13.4 and 17.7 |
| Helpers after 0.6 ms | 3% less CPU, and a read's p50 6% longer |
| Helpers after 0.08 ms, and rounds of 0.12 | 12% more CPU, and no shorter waits |
| A request whose transaction holds the write turn goes first (0eb85c58) | The same peak and the same waits. It waits for sockets and wake-ups, and hardly for other jobs |
| Lanes, which start a tenant's commits one after the other, so that none blocks for the write turn (273e4241) | One tenant made 16,796 and 16,977 commits a second, against 18,390 and 17,283. We take it that one stall lets them all queue for the turn, and that queue then never empties |

### The result

Two clusters took turns as above, on a machine whose other cores were busy. The generator had only four cores, which probably limited the loads flat out.
"Now" is about ebdeec04, so it also has the new statement cache, the new proxy and its confirmations. Each figure is the median of three turns or more. No window was long enough for timed checkpoints.

| Load | Workers' µs a request: e346665, now | With the proxies | p99 in ms of reads, commits and transactions: e346665 | Now |
|---|---|---|---|---|
| `mix@1400` | 243, 144 | 332, 225 | 6.1, 11, 27 | 2.8, 7.2, 17 |
| `mix`, which made 2,498 and 3,230 commits a second | 160, 104 | 220, 148 | 13, 1,190, 1,180 | 6.9, 1,020, 1,020 |
| `mix@1000`, with zones 1 ms apart | 276, 164 | 357, 255 | 5.6, 23, 43 | 4.7, 16, 36 |
| `point` | 51, 27 | 88, 51 | 10 | 6.5 |
| `posting` | 138, 136 | 192, 175 | 18 | 14 |
| `posting@9000` | 328, 253 | 426, 348 | 5.7 | 5.9, and 28 in two earlier turns |
| `posting@600`, with zones | 923, 1,063 | 1,323, 1,512 | 12 | 17 |

**Every aim for CPU is missed.** We wanted a third at `mix@1400`, and have 0.68. Flat out we wanted 2.5 times the work for each CPU-second, and have 1.5. With zones, only the reads are within their p99.

Two things got worse:

- **A nearly idle worker takes about a tenth more CPU.** It ran on one thread before, and now also pays for a second epoll set and for setting the watchdog. Its time goes on fsyncs, packets and cold caches.
- **A lone request that needs fasthttp waits 0.1 to 0.4 ms longer,** since it passes between the loop and its connection's goroutine. The Go client sends those until it has several calls under way.
  In one run each of `bench office`, a balance took 0.49 ms before and 0.74 after, a report 23 and 33 ms, and a long cursor 147 and 178 ms. We haven't found why those last two slowed.
  A stock client's lone commit got quicker, from 1.20 to 0.92 ms.

When a worker with 8,000 tenants was killed, everyone else's p99 was 54 ms before and 33 after, in one run each. Tenants were created at about the same rate. A pause and a 5 GB tenant weren't timed.

### What is left

Shares of the workers' CPU at `mix@1400`, before the proxy confirmed reads itself:

| | % |
|---|---|
| The engine, of which SQLite's steps are 18 | 43 |
| Writing to peers and to proxies, nearly all in the kernel | 21 |
| The log's thread, and waking it | 10 |
| Reading sockets, and epoll | 9 |
| Tokens, admission, routing and the way back | 7 |
| Go's scheduler | 3 |

At that load a round has only one or two requests, so there is little to batch, and to wait for more costs p99. Outside SQLite and the kernel no function has 2%.
Flat out the cores are only 70% busy: the busiest tenant's write turn sets the rate, and it is held for seven round trips.

### Wrong guesses

- That the scheduler's share of the profile was what there was to gain. The larger part was in code that simply ran faster on one thread.
- That one confirmation for all tenants would save packets. The loop had saved them already.
- That it didn't matter whether a round writes before or after it reads. A reply to a peer then waited for a whole further round of SQL.
