# A request's path on a worker: the budget, and what moved it

## The problem

After [the loop](one-loop.md) and [shared statements](statements.md), every aim for CPU was [still missed](app-baseline.md#after-the-loop-the-new-proxy-and-shared-statements).
The workers took 163 µs for a posting, as they had in e346665, though the engine alone took about 50. So we expected a large cost on the commit's side that nobody had looked at.

**There is none.** The time is spread over some twenty parts, and most of it is spent waiting for memory. Flat out, the workers now take 12 to 20% less, and at half of the peak the same as before. **Every aim for CPU is still missed.**

## The budget

These are the three workers' µs for each request, from `perf record -g` with the kernel's frames, during `paddock bench app --cores 8 --tenants 1000 --large-mb 10`.
Each is one run of 3.5 s, on a virtual machine whose other cores were busy. Sampling and counting raised the totals by up to a quarter, and the host's load differed between the runs. So use the table for its proportions.

| Before this work | Posting | Mix | Mix at 1,400 | Point read |
|---|---|---|---|---|
| SQLite's own code, with binding and rows | 28 | 21 | 21 | 3.3 |
| Its heap and its cache of pages | 8 | 7 | 5 | 1.1 |
| Finding statements, plans and root pages | 9 | 9 | 8 | 1.4 |
| Getting and attaching a connection | 6 | 4 | 4 | 3.2 |
| Reading pages | 16 | 9 | 8 | 3.2 |
| Writing pages and the journal, sealing and applying | 19 | 5 | 5 | |
| JSON, the request's plan and batons | 7 | 7 | 8 | 0.9 |
| Receipts | 6 | 1 | 1 | 0.1 |
| The rest of the tenant and the engine | 18 | 11 | 11 | 5.3 |
| Frames, tokens, admission and routing | 9 | 6 | 8 | 5.3 |
| The answer's way back through those | 10 | 7 | 5 | 4.7 |
| Replication at the writer and both standbys, without its I/O | 16 | 3 | 4 | 0.9 |
| Peers' sockets and TLS | 11 | 4 | 7 | 0.1 |
| Proxies' sockets | 9 | 8 | 26 | 3.8 |
| The log's thread, and waking it | 13 | 10 | 24 | |
| Go's scheduler, epoll and timers | 18 | 14 | 22 | 4.6 |
| Allocation and collection | 3 | 5 | 5 | 0.7 |
| Other | 7 | 4 | 7 | 1.1 |
| **All** | **212** | **136** | **178** | **40** |
| System calls, before and after | 3.0, 2.5 | 2.6, 2.1 | 5.5, 4.3 | 0.75, 0.80 |
| Sends | 0.51, 0.49 | 0.46, 0.44 | 1.19, 0.95 | 0.20, 0.27 |
| Context switches | 0.67, 0.56 | 0.63, 0.49 | 1.05, 0.85 | 0.13, 0.10 |
| Fsyncs | 0.05, 0.05 | 0.06, 0.05 | 0.14, 0.10 | |

The later run had a slower host, which makes batches larger. In the second minute of postings flat out, the stores took under 3 µs, and the profile had no new part. Timed checkpoints hadn't begun by then.

The machine has no counters of cache misses, so we timed a chase of pointers on the same cores. A load took 5 ns within 256 kB, 17 within 2 MB, and already over 100 within 8 MB. Within 256 MB it took 267 ns, or 184 with huge pages.
A line that another core had written took 55 to 220 ns. So a worker has only a few megabytes of cache, and a function of ten instructions that takes 1 µs a request is waiting for about five lines. The profile has dozens of those.
[The roofline](app-baseline.md#the-roofline) was measured on one warm tenant, and leaves all of that out.

## How we compared

Separate runs differ by a tenth, and three clusters side by side took the cores from each other unevenly. So a scratch build had up to eight switches, each set at random for every 125 ms, alike in all processes.
We fitted the change in CPU for a request between neighbouring slices to the changes of the switches. One run of about 20 s for each load then gives every switch's effect, with a standard error of 1 to 1.6%.
The tables give the change in the workers' CPU, in percent, with one figure for each run. Take anything under 2.5 for noise.

## What we kept

| Change | Posting | Mix | Point read |
|---|---|---|---|
| **A tenant's memory is prefetched** (`base/prefetch`). It is about twenty objects that point to each other. The tenant keeps a list of their addresses, so that a request waits once for all | −2.5 | −3.2 | −5.8 |
| **A thread prefers its own connection of each page size.** Its one hint was lost at every tenant with other pages | −1.6 | +0.1 | −3.6 |
| **Open transactions have connections apart,** and so leave other requests the warm one | −1.0 | +1.2 | −2.3 |
| **SQLite's heap keeps a few freed blocks of each small size** | −0.9 | +0.8 | −0.8 |

The last two are within the noise. The blocks stayed since the profile shows them: allocating fell from 1.5 µs of a posting to 0.4. The connections stayed on weaker evidence, which is 119 against 123 µs on the mix in one run side by side.

These couldn't be switched within a run, so their evidence is the profile.

| Change | Evidence |
|---|---|
| **Cached statements are prepared as persistent.** Without that flag they kept the slots of SQLite's quick allocator, and every cursor and register came from the general heap | Side by side, the mix took 123 µs against 129, and the posting 158 against 169 |
| **A loop is busy by what it runs.** It used to count its waits, so one that was too busy to wait passed for quiet, and every packet also woke the thread at Go's poller. **A busy log's fsyncs are timed on the loop,** and not by a timer of Go's | The budget's row for the scheduler fell from 18 to 13 µs of a posting, and from 14 to 12 of the mix. The two weren't measured apart |
| **Fewer allocations:** batons use the run's own memory, the pool has no list, and a request makes one context in place of two | That row fell from 3.0 to 1.6 µs of a posting, and from 4.6 to 3.0 of the mix |
| **Huge pages for cached pages,** backed up to 16 MB ahead. Memory that has been given back loses that advice, or the kernel would fill it again | Page faults fell from 0.044 to 0.016 for a request of the mix. Reading a page got no quicker |
| **The Go client's lone requests are [plain](proxy-loop.md),** and so stay on the loop | See the regressions below |

## What gained nothing

| Tried | Posting | Mix | Point read |
|---|---|---|---|
| Helpers wait in the kernel, so that a call wakes one thread in place of about four (3482736e) | −0.8, +1.3 | +3.0, +0.1 | +4.1, +1.1 |
| Copies and comparisons skip the zeros in the middle of a page, which are most of a root or a last leaf (d50c5c2b) | +2.1, −1.7 | −1.4, −0.5 | −0.9, −0.7 |
| A statement's program is prefetched when it is found (7485309b) | −0.9 | +1.5 | +0.2 |
| The pages that the tenant's last write read are prefetched | −1.2 | +0.8 | |
| So are its receipts, its replica and its standbys' streams | −0.5 | +0.4 | |
| So is its schema's list of objects | −0.8 | −1.4 | +1.0 |
| All of a round's answers leave together, under one hold of the replicator's mutex | +1.1 | +0.2 | +1.5 |
| Helpers leave the sockets alone for four times as long | −1.3 | +1.9 | −0.1 |
| A runner yields every 9 ms in place of 5 | +1.6 | −1.5 | 0.0 |
| A busy log's fsyncs are 2 ms apart | −0.2 | | |
| No [kept byte](packets.md) on any link | −1.0 | +1.4 | |

The rows with no commit were only ever switches. In one further run, each worker had one core to itself and no helper. Its engine then took a fifth less for a posting and a twentieth less on the mix, which bounds what a design that shares nothing between cores could gain there.

## A trade that we declined: later helpers

A helper starts on a core with cold caches, and then shares every lock with the leader. To call it after 1 ms in place of 0.4 saved 3.7% of a posting, 6.8% of the mix and 13.6% of a point read, all flat out. After 2.5 ms it saved 1 to 3% more.
Rounds of 1 ms saved 2 to 4% of a posting, and made no more commits. So we also sorted the clients' waits by slice:

| A helper is called after | The mix flat out: workers' µs | Reads' p99, ms | At 1,900 commits a second, two runs: µs | Reads' p99 |
|---|---|---|---|---|
| **0.4 ms** | 83.9 | 7.1 | 110, 117 | 2.5, 3.3 |
| 0.4 ms if 8 wait, and otherwise 1.5 | 83.3 | 7.5 | 110, 117 | 2.5, 3.9 |
| 0.4 ms if 24 wait, and otherwise 1.5 | 81.4 | 7.8 | 109, 114 | 2.7, 3.2 |
| 1.5 ms | 79.9 | 7.9 | 111, 116 | 3.3, 3.8 |
| 1 ms if 16 wait, and otherwise 3 | 80.2 | 7.6 | 111, 115 | 2.7, 4.0 |

At half of the peak it saves nothing, and p99 tends to rise. That comes before CPU, so the wait stays 0.4 ms.

## The result

The builds ran in turn, three times each, on an idle machine of 32 cores. Each cell is the median and the range. No request failed, and all books were correct.

```sh
taskset -c 0-19 paddock bench app --binary BUILD --cores 8 --dir /var/tmp --warmup 3s --duration 6s mix mix mix@1400 point posting
```

| This work alone | 190306f3 | 7fd8c1b8 | Ratio |
|---|---|---|---|
| The mix flat out, commits a second | 3,962 (3,766 to 4,099) | 4,350 (4,191 to 4,411) | 1.10 |
| The workers' µs for a request of it | 111 (106 to 117) | 98 (94 to 101) | 0.88 |
| The same at 1,400 commits a second | 147 (142 to 148) | 144 (141 to 146) | 0.98 |
| Reads' p99 there, ms | 3.1 (3.1 to 3.3) | 3.1 (3.0 to 3.2) | |
| The workers' µs for a point read | 39 (38 to 42) | 31 (30 to 35) | 0.80 |
| For a posting | 184 (172 to 186) | 160 (151 to 165) | 0.87 |

The next table is from another such run, and includes the proxies. Much other work lies between its two builds.

| | e346665 | 55d48883 | Ratio | [5e034cbc's](app-baseline.md#after-the-loop-the-new-proxy-and-shared-statements) | Wanted |
|---|---|---|---|---|---|
| The mix flat out, commits a second | 2,891 (2,516 to 3,120) | 4,112 (3,892 to 4,228) | 1.42 | 1.30 | |
| CPU µs a request | 215 (200 to 240) | 147 (141 to 157) | 0.68 | 0.74 | 0.4 |
| Of which the workers | 156 (145 to 175) | 104 (101 to 112) | 0.67 | 0.75 | |
| ORM transactions' p99 there, ms | 1,690 (1,430 to 1,770) | 2,590 (2,560 to 2,690) | | | |
| One-request commits' | 1,690 (1,310 to 1,840) | 28 (28 to 30) | | | |
| The mix at 1,400 a second, CPU µs | 378 (366 to 389) | 230 (225 to 233) | 0.61 | 0.59 | 0.33 |
| Of which the workers | 270 (261 to 275) | 153 (149 to 155) | 0.57 | 0.55 | |
| Reads' p99 there, ms | 4.5 (3.4 to 5.7) | 3.3 (3.3 to 3.4) | | | |
| One-request commits' p50 | 2.4 (2.1 to 2.7) | 2.7 (2.6 to 2.7) | | | |
| Their p99 | 9.0 (6.0 to 10.5) | 6.3 (6.3 to 6.5) | | | |
| ORM transactions' p99 | 23 (18 to 32) | 17 (16 to 17) | | | |
| A point read, CPU µs | 111 (100 to 117) | 59 (54 to 62) | 0.53 | 0.67 | 30 µs |
| The posting, CPU µs | 249 (232 to 253) | 219 (196 to 225) | 0.88 | 0.93 | 83 µs |
| Of which the workers | 183 (171 to 187) | 171 (153 to 176) | 0.93 | 1.00 | |

This machine was slower than the one that ran 5e034cbc, so compare the ratios. At 1,400 a second nothing was gained.

## The regressions against e346665

These are one client's medians in ms, from `paddock bench office --cores 8 --engines paddock --sizes-mb 30 --each 1500ms`. The builds took turns, beside other busy cores, with one figure for each run.

| | On a shared disk: e346665 | 55d48883 | In memory: e346665 | 55d48883 | With larger parts |
|---|---|---|---|---|---|
| One balance | 0.25, 0.37, 0.73 | 0.31, 0.32, 0.46 | 0.54, 0.43 | 0.34, 0.35 | 0.38, 0.28 |
| One posting | 0.90, 0.94, 5.0 | 1.6, 1.8, 1.8 | 0.79, 0.79 | 0.61, 0.82 | 0.67, 0.49 |
| The month-end report | 17, 26, 28 | 23, 25, 26 | 25, 27 | 19, 24 | 17, 16 |
| All entries by cursor | 147, 162 | 195, 201 | 168, 180 | 141, 188 | 120, 120 |

- **The report shows no regression** beyond the noise, which is large: the last two columns have the same code for it.
- **The cursor took no more CPU than in e346665,** at either end. But it waits for a standby's word after every 128 kB, and that wait now passes through the loop. So a client that has read 8 MB quickly gets parts of 1 MB. Some of the last column's gain may be that noise.
- **Plain lone requests** took a balance from 0.52 to 0.43 ms and a posting from 1.01 to 0.85, in one run side by side. e346665 had 0.34 and 0.69 there.
  The slow postings on the shared disk [didn't recur on an idle one](#where-a-commit-waits).

**A nearly idle worker still takes more CPU.** Side by side at 600 postings a second, the workers took 1,242 µs against 1,137. Most of the difference is the second epoll set, the watchdog's timer, and Go's other threads being woken.
To wait in the kernel even then cost 6% more at that load, and 16% more for 1,000 point reads a second. We take it that Go's monitor thread is the cause, since it then can't sleep.

**Part of that was a needless question.** The proxy asked a standby to confirm every request (R3), though a commit proves the lease by itself. That woke a standby, and then the proxy, once more for each commit.
It now glances at the body, and for a likely commit asks only if the answer needs it (9c4f1b63). Switched every 250 ms at 600 postings a second, the workers took 850 µs in place of 913. On the mix no difference shows.
With the watchdog off as well they took 870, so we left that alone. In turn on the idle machine they now take 969, 924 and 751 µs, against e346665's 898, 870 and 738. **So about 5% remains,** which the profile puts in the loop's own code and in Go's poller.

Later, a6324652 and e346665 ran `bench office --sizes-mb 20` side by side, on six cores each, and then swapped cores. Only the report may be slower, by about 5% at the median of these four pairs.

| ms | e346665 | a6324652 |
|---|---|---|
| Creating a tenant and reading it | 21.5, 16.6 | 15.2, 12.9 |
| A bank feed | 7.4, 7.9 | 7.5, 7.4 |
| The month-end report | 19.5, 19.2 | 20.2, 25.1 |
| The same at 100 MB, in turn on another machine | 34.3, 44.0 | 34.3, 46.6 |
| All entries by cursor | 100, 98 | 96, 91 |
| The same at 100 MB | 1,717, 1,238 | 894, 1,002 |
| A transaction of 100 MB | 1,397, 1,183 | 1,363, 1,093 |

One earlier pair of runs, in turn on the busy machine, had most rows slower by a third or more. That didn't recur. `bench app` created 149 to 175 of its tenants a second, against 145 to 179.

**A tenant of 5 GB is still not timed.** Both builds' runs were cut off after five minutes with no output, probably while `bench large` was making or importing its file.
One of 284 MB shows no gap. The builds ran side by side as above, with the disk in memory: `bench large --size-mb 300 --runs 1 --events kill,move --gap 4s --steady 6s`. No request failed, and the books were correct.

| | e346665 | a6324652 |
|---|---|---|
| p50, ms | 1.57, 1.66 | 1.71, 1.73 |
| p99 | 7.0, 13.3 | 9.9, 5.8 |
| CPU µs a commit | 2,105, 2,179 | 2,219, 2,131 |
| The longest wait when cold, ms | 280, 97 | 109, 102 |
| After a kill | 67, 48 | 32, 52 |
| In a move | 20, 30 | 29, 13 |

The p99 of 5.8 missed its target of twice a plain posting's, which was only 1.7 ms in that run.

## Where a commit waits

An independent tester (a model) timed the steps of a commit in a scratch build, on the idle machine. These are one worker's medians in µs, with the range of three runs.

| Step | A lone posting | The mix at 1,400 a second, 500 tenants |
|---|---|---|
| From arriving until its SQL has run | 96 to 110 | 230 to 266 |
| From wanting an fsync until it is started | 16 to 18 | 70 to 128 |
| Waking the log's thread | 54 to 60 | 47 to 50 |
| The write and the fsync | 232 to 273 | 315 to 324 |
| Until the loop hears of that | 16 to 17 | 79 to 130 |
| **All of the wait after its SQL** | **458 to 523** | **1,253 to 1,344** |

**A lone posting has hardly regressed.** Its wait has room for one fsync and the messages, so the two fsyncs overlap. Neither load is near the rate at which they are paced.
In turn, `bench office` took 1.18, 0.86 and 0.99 ms with e346665, and 0.98, 1.12 and 1.01 now. With `bench --clients 1 --tenants 1 --via writer` it was 0.87, 0.78 and 0.86 against 0.91, 0.84 and 0.92.
So about 0.05 ms is real, and we take the rest for the shared disk's other users.

**On the mix, the disk is only a quarter of the wait.** The record, the standby's fsync and the acknowledgement each wait for a loop to end its round. Each row below is one switch, with three runs.

| | One-request commits' p50, ms | Their p99 | Reads' p50 | The workers' µs a request |
|---|---|---|---|---|
| e346665 | 2.53, 2.72, 2.50 | 11.7, 12.8, 10.5 | 1.65, 1.76, 1.61 | 274, 275, 271 |
| No switch | 2.72, 2.69, 2.69 | 8.8, 8.7, 8.7 | 1.39, 1.41, 1.39 | 157, 155, 155 |
| The proxy never awaits the second fsync (R5) | 2.69, 2.72, 2.69 | 8.3, 9.6, 8.5 | 1.39, 1.42, 1.39 | 153, 154, 154 |
| Rounds of 0.12 ms | 2.56, 2.40, 2.53 | 8.7, 7.3, 8.1 | 1.34, 1.25, 1.31 | 168, 159, 166 |
| A round ends when an fsync is wanted, or has ended | 2.50, 2.37, 2.62 | 8.3, 7.3, 8.8 | 1.33, 1.28, 1.39 | 155, 151, 161 |

We kept the first half of the last row, which needs no word from the log's thread: **a commit ends the round,** unless a request has already waited 1 ms. Four pairs of runs, on a machine that grew quicker meanwhile:

| | Before | After |
|---|---|---|
| At 1,400 a second: one-request commits' p50, ms | 2.94, 2.78, 2.56, 2.50 | 2.88, 2.53, 2.59, 2.37 |
| Their p99 | 10.1, 9.2, 8.3, 8.1 | 9.6, 8.5, 8.3, 7.3 |
| At 2,800: their p50 | 4.80, 3.74, 3.77, 3.33 | 4.35, 3.58, 3.55, 3.46 |
| Flat out: commits a second | 3,156, 3,546, 3,584, 3,768 | 3,068, 3,678, 3,751, 3,668 |
| Their p99 | 24.6, 21.0, 20.5, 19.5 | 24.3, 20.5, 20.0, 20.0 |
| The workers' µs a request | 114, 102, 104, 99 | 122, 103, 102, 107 |
| Postings flat out: the workers' µs | 168, 153, 146, 144 | 180, 156, 143, 161 |

On average that is 0.1 ms, or about half of the regression, and it may cost 3 to 5% of the workers' CPU flat out. Both are smaller than the range of the runs. We kept it because both experiments point the same way, and waits come before CPU.

**No flag spares the log's thread a sleep.** It sleeps for its next job, for the write, and for the flush of the disk's cache. On a file system with no journal it also sleeps for the inode, whenever the file's time has changed.
A write of 4 KiB with `fdatasync` slept 2.05 times back to back, and 2.3 times at 1 ms apart. `O_DSYNC` slept as often, with or without `O_DIRECT`, since these disks can't write past their cache in one command. Only AIO is left, [which can stall](light-load.md#the-log).

## What the tester tried

It found [memory that is given back beyond its end](bugs/large-kernel-pages-empty-cached-pages.md), [large parts that overdraw](bugs/large-parts-take-transactions-memory.md) and [a stray report of progress](bugs/late-progress-goes-to-next-request.md).

- **Thousands of classes.** With 4,096 connections that share nothing, every request of an open transaction scanned them all under the pool's mutex, for 110 to 136 µs. That now takes 0.04 µs, and an eviction takes the oldest of 32 classes.
- **The Go client.** Six clients sent about 1,100 writes to nodes built with `-race`. A fifth were timed to end at about their first 102, a tenth hung up, and one worker was paused and another killed. No answer was wrong, no write was lost or doubled, and there was no race.
- **The changed fuzz test** was as strict as before, but didn't compare who asks for progress. It does now, and so found that two `Connection` headers were read differently.
- **Prefetching** holds only numbers, which neither the collector nor the race detector follows. Its tests, the loop's and the log thread's pass for arm64 under QEMU, where three workers also served those six clients correctly.
- **Memory.** An idle worker has 79 MB of its own against e346665's 74. One of 256 MiB stayed within that under stalled cursors and a large statement, though with only 1 MB to spare. Three seconds after its tenants were deleted it still had 197 MB, against 148.

## What is left

- **Waits for memory, in a hundred places.** Prefetching pays only where many addresses are known at once. To gain much more, a request would have to touch far fewer objects: one struct for a tenant and one for a request, in place of a few for each layer.
- **At half of the peak, waking and being woken.** A context switch costs about 18 µs on these machines, and there is one for each request. Half of them are the log's thread, which sleeps three or four times for each fsync.
  Only waiting for company would save those, and that costs p99.
- **A last profile of the mix found no peak.** Outside the kernel, only copying and comparing memory, SQLite's interpreter and reading the clock have over 1% each. So the mix stays at about 140 µs, against PostgreSQL's 121.
- **An import's full check is very slow on tmpfs.** Reads with `RWF_NOWAIT` gave nothing there, so each page went to another goroutine and back. That was two thirds of the CPU, and 150 MB hadn't finished after a minute on a very busy machine. e346665 has the same code.
- **SQLite and its pages alone** take about as much as the whole cluster may for twice PostgreSQL's work.

## Wrong guesses

- That the commit's side hid a peak. Hashes are 1 µs of a posting, allocation 3, and both standbys' decisions about 4.
- That the scheduler's wake-ups were the cost of a helper. With fewer of them the total rose. We take it that a helper which comes sooner gets more of the work, and does it on cold caches.
- That a cold page costs its bytes. It costs its first line, as [earlier work](engine-speed.md#wrong-guesses) had found with smaller pages.
