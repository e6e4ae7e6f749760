# CPU per commit

## The problem

Twice PostgreSQL's 17,200 commits a second at 387 µs allows about 190 µs a commit, over all nodes. The first whole
cluster took 247 µs, at 29,700 a second (`paddock bench --cores 8 --clients 512`, an idle 32-core EPYC virtual machine).

The profile had no peak. Shares of all nodes' CPU, from `perf`, with the data in memory and before checkpoints began:

| | % |
|---|---|
| SQLite's own code, and binding values | 14 |
| Copying pages into and out of SQLite | 10 |
| Sealing and applying the change, the receipt, the writer's log | 8 |
| Getting, attaching and scrubbing a connection | 5 |
| JSON | 4 |
| The client's socket | 10 |
| Peers' sockets, and the standbys' work | 11 |
| The rest: HTTP, tokens, routing, waiting, Go's scheduler and collector | 38 |

No function but `memmove` had 3%. The posting that takes 42 µs in the engine's own benchmark took twice that here. So
we looked for what slows everything: cache and TLB misses, and threads waking each other.

## How we compared

The same build gave 262 to 300 µs on another idle machine of the same kind, so separate runs couldn't show a gain of
5%. The commit "Put switches on the hot path, to compare scheduling choices within one run" (f608858) cycles one running
cluster through settings, a second each. Each line below is one run. The figures are the workers' CPU a commit, and
commits a second.

| Clients | Threads | No switch | With | |
|---|---|---|---|---|
| 512 | 4 | 226 µs, 29,600 | Raw socket calls | 203 µs, 32,900 |
| 512 | 4 | 204 µs, 33,500 | The same | 215 µs, 31,800 |
| 512 | 4 | 204 µs, 33,500 | The connection that this core used last | 201 µs, 33,900 |
| 512 | 4 | 204 µs, 33,500 | Yielding before an fsync | 197 µs, 35,000 |
| 512 | 4 | 226 µs, 29,600 | Fsyncs 2 ms apart | 212 µs, 32,800 |
| 512 | 4 | 204 µs, 33,500 | Writes to a peer 1 ms apart | 206 µs, 31,500 |
| 512 | 4 | 204 µs, 33,500 | `GOGC=60`, for a smaller heap | 213 µs, 31,500 |
| 192 | 4 | 267 µs, 24,700 | Raw calls, the core's connection and yielding | 235 µs, 28,400 |
| 192 | 4 | 267 µs, 24,700 | Raw calls, the core's connection, and both kinds of spacing | 210 µs, 30,700 |
| 512 | 8 | 229 µs, 29,800 | The same four | 197 µs, 35,800 |

Single switches are near the noise, since stalls (see below) hit some seconds and not others. The combinations aren't.

## What we kept

- **A busy log spaces its fsyncs**, at first 2 ms apart. Each fsync brings acknowledgements, answers and wake-ups with it, so
  fewer of them batch everything else too. That is probably why spacing peers' writes gained nothing, and we left it
  out. Busy means 2,000 entries a second for each thread, and at least 8,000. A quieter log never waits. The price
  is up to one such gap for each commit above that rate.
- **Raw socket calls** (`internal/base/rawconn`). Go hands a thread's work to another if a call lasts 20 µs, and a send on
  loopback, which also does the receiver's work, often does.
- **The pool prefers the connection that this core used last.**
- **Huge pages for Go's heap.** Moving a running worker's memory into huge pages from outside, a part at a time, took
  its CPU from 248 µs to 240 with the program's code, and to 212 with the heap.
- **Less for each request**: a pooled timer instead of a context for the wait for standbys, a pooled context and timer
  for forwarding, and no copy of a whole page to read the file's header. These were about 3% of the profile, and
  were not measured alone.

## The result

`paddock bench --cores 8 --clients 512 --warmup 8s --duration 9s`, before (22a80db) and after (b2b3acb), in turn on one
idle machine. These runs end before most checkpoints, and other changes lie between the two commits too.

| | Commits a second | CPU µs a commit | p99 ms |
|---|---|---|---|
| Before | 26,359, 30,661, 32,401 | 279, 242, 230 | 56, 43, 41 |
| After | 33,308, 36,345, 36,011 | 229, 211, 215 | 41, 34, 34 |

That misses 190 µs. Single runs of a few seconds on a shared machine, with the data in memory, show who gains and who pays:

| | Before | After |
|---|---|---|
| One client, p50 | 1.22 ms | 0.75 ms |
| One tenant, with the Go client | 12,800 a second | 14,700 |
| 32 clients, which spaced fsyncs hold near the busy rate | 18,400 a second | 16,500 |
| 64 clients | 26,000 a second | 26,700 |
| 512 Go clients | 44,700 a second, 161 µs | 43,200, 177 µs |

## What failed

- **Collapsing memory into huge pages as it grew** (acc75b5). `MADV_COLLAPSE` holds the address space's lock, and was
  behind nine in ten of the commits that took over 10 ms. Paced so as not to stall, it needed minutes. Now the worker
  allocates a large slice at its start, advises the kernel on it and frees it. The heap then grows into that range.
- **Fewer threads.** Three workers with eight threads each on eight cores looked wasteful. Three or four threads saved
  up to 5% of CPU in most runs, but left cores idle. With spaced fsyncs, eight were best: 35,800 against 34,100 for three.
  That changed in the second round.
- **Profile-guided optimisation** (bedf9f4 has the profile): 262, 284 and 263 µs against 300, 290 and 263 without, the
  first pair on a cold machine. That doesn't pay for a profile that goes stale and a second compilation of everything.

## Wrong guesses

- That the page arena, as the largest memory, would gain most from huge pages. A page costs one TLB miss for 4 KiB of
  work. A small object costs one for a few bytes.
- That the checksum shim that the library wraps around our files, and the journal's copies, mattered. Each is under 0.5%.

## The second round: count, and take away

Checkpoints took the figure to 260 µs, and the profile was still flat. So we counted. A commit made 36 allocations of 5.2 KB
in all. One that was forwarded had a goroutine at the writer, which was woken twice. It had two contexts, four deadlines and
two timers, and looked in three large maps behind locks. Each worker collected its heap about every three seconds.

### What we kept

| Change | Evidence |
|---|---|
| **A crew runs the requests** (`internal/base/crew`). Whoever finishes one takes the next, and calls for help only in case it blocks | SQL that ran between HTTP requests took 12% longer than SQL that ran back to back |
| **Nobody waits for a commit.** Whoever reads the standby's acknowledgement queues the answer, and a forwarded request has no goroutine at the writer | With the crew, and buffers that are used again: 1.5 KB allocated a commit. With the rest, 1.1 KB in 15 allocations |
| **A request's context is derived only when it first waits** | Two contexts and a channel less |
| **Hints are an array of pointers**, eight to a cache line, in place of sharded maps | Tokens and routes: 1.2% of the profile, then 0.7% |
| **Shapes.** A request that matches an earlier one, but for its values, is compared and not parsed | `go test -bench Decode ./internal/base/hrana`: 1,679 ns, and 422 with a shape. In the cluster, 4.1% and then 2.2% |
| **A socket's deadline moves only when it is off by a hundredth** | 1.4% of the profile, gone |
| **One sweep finds clients that hung up** | A trace showed 2,400 goroutines a second for that, in bursts that waited up to 9 ms for a core |
| **Workers that share a machine divide its cores**, and a busy log's fsyncs are **1 ms apart** | Below |

At 30,000 commits a second, a worker's collections came 17 s apart. One that was forced on a worker hardly changed
that second's p99 (6.6 ms against 6.2), so we left the collector's target alone.

### Settings, within one run

The shared machine drifted: one build took 143 and 227 µs within an hour. So a scratch build again cycled one cluster through
settings, a second each in random order. These are medians of 6 to 12 seconds, via any, with the data in memory unless it says otherwise.
Compare only within a row.

| Load | Settings | Commits a second | CPU µs | p50, p99 ms |
|---|---|---|---|---|
| 512 clients | 8, 4 and 3 threads | 42,000; 45,600; 49,300 | 183; 165; 154 | |
| The same, later | 4 and 3 threads | 53,400; 56,200 | 144; 136 | |
| The same, on the disk | 4 and 3 threads | 72,300; 72,900 | 103; 99 | |
| 33,000 a second | 4 and 3 threads | | 199; 192 | 2.2, 9.1; 2.1, 9.7 |
| 512 clients, on the disk | Fsyncs 2 and 1 ms apart | 72,900; 75,900 | 99; 95 | |
| 32,000 a second, on the disk | The same | | 179; 180 | 2.4, 6.0; 1.9, 8.2 |
| 30,000 a second | Fsyncs 2, 1 and 0 ms apart | | 207; 213; 215 | 2.6, 13.3; 2.2, 13.6; 1.9, 14.0 |
| 512 clients | Writes to a peer 0, 0.5 and 1 ms apart | 68,500; 67,500; 66,800 | 111; 114; 114 | |
| 512 clients | The crew yields after 4, 16 and 64 jobs | 45,000; 45,600; 47,000 | 169; 165; 161 | |
| 512 clients | Without and with `SCHED_BATCH` | 49,300; 49,700 | 154; 153 | |
| 28,000 a second | The kernel's usual slice, and 0.3 ms | | 207; 203 | 2.1, 5.3; 2.0, 5.1 |
| 5,000 a second, on the disk | 8, 4, 3 and 2 threads | | 692; 660; 687; 608 | |
| The same | With and without yields before writes and fsyncs | | 622; 630 | |

Three threads aren't best everywhere. On the idle machine they left a ninth of the cores' time unused. Via writer, four did
45,900 and 47,000 a second there, against 43,600 and 45,400. A worker also gives long SQL only half of its threads, which is now one.

### The result

`paddock bench --cores 8 --clients 512 --warmup 5s --duration 7s`, before (d046b51) and after (182dbd5), in turn on one idle
machine. The work on [connections](connections.md) and [standbys](standbys.md) lies between them too. The runs end before timed checkpoints.

| | Commits a second | CPU µs a commit | p99 ms |
|---|---|---|---|
| Via any, before | 34,076, 37,267, 33,905 | 226, 207, 224 | 38, 31, 35 |
| Via any, after | 46,559, 42,165, 42,315 | 156, 174, 173 | 26, 29, 28 |
| Via writer, before | 39,401, 39,263, 42,666 | 190, 193, 176 | 31, 31, 29 |
| Via writer, after | 44,539, 43,939, 43,442 | 162, 163, 167 | 32, 32, 33 |

With checkpoints at their default rate, one run via any gave 40,138 a second at 185 µs, and p99 stayed within 10 ms up to 22,076.
Via writer misses 120 µs by far. Its gain is smaller, since it never had the forwarding that became cheaper.

Light load hardly moved: 678 and 712 µs a commit at 5,000 a second before, and 638 and 630 after. One client's p50 was 0.73 and 0.86 ms,
and then 0.77 and 0.81. Over half of that CPU is in the kernel, for threads that wake and sleep, and for more than one fsync a commit.

### Past the peak

The 1,181 failures in an earlier open loop at the peak rate weren't recorded by kind. Such a loop gives thousands of `UNSENT` and
nothing else, so they were most likely that: the generator's own backlog, since it keeps at most 8,192 requests outstanding. But
throughput did fall, as probes queued behind requests, and every slow request then looked for a successor to its writer.

Now the reading goroutine answers probes, and a worker refuses SQL with 429 while over 1,024 requests wait for a core, the first for over 250 ms.

| Offered | Before: the peak, and the open loop | After |
|---|---|---|
| 80,000 a second, on 8 cores | 46,100 and 44,100; 44,200 and 32,600 | 58,200 and 52,500; 51,600 and 50,800 |
| 30,000 a second, on 2 cores | 11,300 and 5,500 | 14,500 and 8,800 |

Few requests get the 429: 177 in one run on 8 cores, and 1,582 on 2. Much of the backlog seems to stand in Go's run queues and in hot tenants' turns,
where the rule doesn't see it. On 2 cores probes are still late, and watching slow attempts takes a tenth of the CPU.

The p99 of 983 ms at half of the peak wasn't seen again, and its cause is unknown. It came two steps after an overload, whose connections and
backlog remain. The comparison no longer overloads a system, and its highest rate must hold for five steps' time.

### Wrong guesses

- That a token's verdict could be kept with its connection. A pool sends many tenants' tokens over each one.
- That collections set p99 at high rates. In a trace, the long pauses were threads that the kernel had preempted, for whole ticks of 4 ms.
- That fewer hand-overs between goroutines would show at light load. Go wakes a second thread for each event on an idle process anyway.
  One thread avoids that (596 µs against 929), but an fsync then stops the whole worker: p99 was 38 ms.

### What is left

Shares of the nodes' cores at the peak via any, without idle time, at 34645e6:

| | % |
|---|---|
| SQL's statements, with their pages | 33 |
| Sealing, appending and applying the change | 11 |
| The client's socket, in the kernel | 9 |
| fasthttp, the token and the answer's headers | 10 |
| Routing and forwarding, at the first worker | 4 |
| Writing to peers; the protocol's handling of their messages | 4; 3 |
| The log's goroutines | 4 |
| Go's scheduler; JSON; scrubbing a connection | 3; 2; 2 |
| Everything else | 15 |

An HTTP parser of our own for the usual request would save about 5%, going by the profile. We didn't build it: it would be a second
way through the public port, beside the library's.

## The third round: the Go client, and what wouldn't move

### How we compared

Two clusters ran at once on the same 8 cores, with 384 clients each and the data in memory. Whatever slows the machine then slows
both. Two copies of one build took 125.0 and 124.5 µs, while separate runs of it took 115 to 145.

### A shared connection for the Go client

Via writer cost nearly as much as via any, though it forwards nothing. A fifth of it was HTTP: for each request a write, two reads, the
headers, and a goroutine that is woken twice.

| Option | |
|---|---|
| HTTP pipelining | Answers come in order, and fasthttp runs one request at a time. One tenant's query would hold up another's |
| HTTP/2 | fasthttp has none, and `net/http`'s has a goroutine and headers for each request |
| A POST with many pipelines | The client must wait to fill it, and its answer waits for the slowest |
| **An upgraded connection with frames** (`internal/base/mux`) | Whatever is ready shares one read or write, in any order |

Only the last was built. It decides nothing: a call goes through the same checks and the same router as a POST, and two property tests
compare the ways. `Router.Start` makes the first attempt with no goroutine if this worker is the writer. No call waits for the connection,
so a proxy that refuses it costs only speed.

| Via writer | Before | After |
|---|---|---|
| Side by side, CPU µs a commit | 138 | 104 |
| Alone with 512 clients, one run each | 57,400 a second, 119 µs | 79,900, 88 µs |

A second reader found a bug that the tests had missed. HTTP trims a key's spaces and the frames didn't, so a retry that changed its way
could apply twice. The client now trims it.

### What changed nothing

Via any, CPU µs a commit, side by side. None of these was kept.

| Change | Without, with |
|---|---|
| Profile-guided optimisation, from the three workers' profiles | 115, 115; 130, 131; 144, 147 |
| fasthttp's buffers pooled between requests, to keep them in the cache | 143, 142; 134, 135 |
| The crew yields after 128 jobs | 118, 119; 140, 138 |
| Huge pages for the arena | 123, 122; 134, 137 |
| Not zeroing `changes()`, to see the most that it could save | 145, 144 (a second pair didn't overlap fully) |
| Fsyncs 2 ms apart | 134, 136; 130, 132 |
| `GOGC=50`, for a smaller heap | 135, 138; 124, 124 |

That the compiler's help gives nothing suggests that the time goes on waiting for memory. With 1,024 and 2,048 clients, a commit took 126 and
122 µs against 119 with 512.

For p99 at about 60% of the peak, one cluster again cycled through settings, a second each. A sleep of 0.55 ms stood in for each fsync of the
log. These are medians of 10 to 25 seconds, at 31,000 or 33,000 a second. Single seconds of one setting ranged from 5 ms to over 20.

| Change | p99 ms without, with | CPU µs without, with |
|---|---|---|
| Telling Go that the fsync will block, so that it hands the thread's work on at once | 8.1, 9.0 | 186, 190 |
| No gap between fsyncs | 8.1, 8.8 | 186, 175 |
| Both | 8.1, 6.9 | 186, 197 |
| Four threads | 8.1, 7.8 | 186, 196 |
| The crew yields after 3 jobs | 8.1, 10.0 | 186, 191 |
| Each worker on three cores of its own; on two, and two that all share | 10.8, 10.6; 9.5 | 189, 179; 181 |
| `SCHED_BATCH` | 10.8, 9.5 | 189, 185 |
| A checkpoint sleeps, or yields, as it reads the log | 8.5, 8.1; 7.9 | 196, 197; 196 |

"Both" may be real, but it needs a link to the runtime's internals and costs CPU. Cores of its own cut a worker's peak by a ninth, since the hot tenants
are never spread evenly. Seconds with no checkpoint at all had a p99 of 7.7 ms. So most of the tail is queueing: a forwarded commit waits for a core five
times, and the cores are three quarters busy.

### A burst in the third minute

Counting storage calls over 400 s at 38,000 a second, to see when checkpoints reach their full rate, showed 2,700 of them within 15 s. The log asked for
a checkpoint of whatever was older than half its limit, and a third of the tenants had woken together and not had one yet. Each tenant now has a
threshold of its own. One run each, with the data in memory:

| | Most checkpoints a second, over 15 s | p99 ms | Longest, ms |
|---|---|---|---|
| Before | 182 | 252 | 1,601 |
| After | 103 | 20 | 907 |

The longest wait that is left wasn't explained. At that load checkpoints reach their full rate, 50 to 100 a second, after 75 s. Quiet tenants' expired
files begin to go in the fifth minute, and by the seventh nearly every checkpoint also lists and deletes files.
In one run at the peak, `perf` gave the stores 5.0% of all nodes' CPU in the second minute and 7.7% in the sixth. The workers' checkpoints went from 2.7% to 2.9%.

### The result

A commit then took about 192 µs via any and 138 via writer, against PostgreSQL's 310 to 359.
So 2x for each CPU-second is missed via any, and 3x via writer. We had first believed 2x met, from one trial in which PostgreSQL took 430 µs.

The comparison's climb used to stop after two misses, which PostgreSQL's stalls brought at low rates. It now goes on. We didn't find the cause of those stalls.

## The fourth round: nothing was kept

The aim was 15% less CPU via any. On a shared machine, at 36,709 commits a second and 196 µs, `perf` gave these shares in the second minute:

| | % |
|---|---|
| SQL with its pages, and sealing and appending its change | 42 |
| HTTP, the client's socket and routing | 21 |
| The three stores | 13 |
| Peers' sockets and messages | 11 |
| Writing the log; making its segments, which ends once it is full | 3.5; 1.8 |
| The workers' checkpoints, of which reading the log back is 1.3 | 3.4 |
| Go's scheduler; the protocol's periodic review | 2.7; 0.8 |

We expected expiry to explain the 221 µs of a long run. It doesn't. In the seventh minute of another run, the stores' listing and punching of holes took
0.2% together, and all that the stores did took 9.5%. That run averaged 218 µs, but its shares hardly moved, so a busier host is the likelier cause.

### How we compared

Two clusters of one build, side by side, differed by up to 3%. So a scratch build changed its setting every 125 or 250 ms, in random order, and each worker
counted its CPU and commits. A figure below is the trimmed mean of the ratios between neighbouring slices, with its standard error. It leaves out the
stores. For smaller effects each worker or store ran another variant, under `perf`.

### Keeping SQL on one goroutine

The crew calls a helper whenever a job waits, so SQL runs on every thread, between HTTP's work. We let a busy crew leave a short line to the member at work,
with a timer in case that one blocks. The gain shrank as the bound on that wait became strict.

| Variant, at the peak | Workers' CPU a commit, % |
|---|---|
| No helper below 12 or 32 waiting jobs for each member, at any load, and fewer yields | −4.1 ± 1.0; −2.6 ± 1.1; −3.2 ± 0.9; −3.8 ± 0.7 |
| The same below 128 jobs | +1.6 ± 1.1 |
| The helper is called, but yields, or sleeps, while others get on | −0.7 ± 0.8; −1.0 ± 0.9 and −2.3 ± 0.8 |
| No helper below 32 jobs, only while jobs end quickly. A job may wait about 8 ms | −2.6 ± 0.8; −2.4 ± 1.0 |
| That, and starting jobs only in batches | −2.3 ± 0.8 |
| That, and writes to a peer 0.8 ms apart | −3.4 ± 0.8 |
| Waits of about 4 ms at most | −1.6 ± 0.6; −1.9 ± 0.6 |
| Waits of about 2 ms at most | −0.8 ± 0.6; −1.5 ± 0.7 |
| **Strictly 2 ms, and only the crew that takes tenants' requests (b200069)** | −0.7 ± 0.5; −0.5 ± 0.6 |
| The same via writer | +0.6 ± 0.6 |
| The same at 24,000 a second, where p50 rose from 3.25 to 3.40 ms | −1.1 ± 0.2 |

`paddock bench --cores 8 --clients 512 --warmup 75s --duration 30s`, in turn on an idle machine. Other changes lie between the two commits too.

| | Commits a second | CPU µs a commit | p99 ms |
|---|---|---|---|
| baff3ed | 38,513, 38,094, 42,283 | 191.5, 192.3, 173.8 | 30, 30, 27 |
| b200069 | 38,111, 38,770, 38,965 | 192.4, 189.3, 188.7 | 30, 30, 29 |

That is no gain, so we took the commit back.

### The rest

| Tried | Result |
|---|---|
| The program's code in huge pages (`MADV_COLLAPSE`) | −0.3 ± 0.7% |
| Two threads for each worker | −1.3 ± 1.1%, and a fifth fewer commits |
| `O_DIRECT` for a store's spare copies; for all its files | A quarter to a third, and over a third, less CPU in writing packs. That is at most 1% of all, and the stores' totals didn't show it |
| Reading a page without Go's check for nil, which takes the first cache miss alone | 0.1% |
| Huge pages for the arena | About 0.6%, in one run. [The price](engine-speed.md#what-we-left-out) is as before |
| Touching the frames that the tenant's last request read, if it still owns them | Nothing. Touching all of each page cost 2% |

Zeroing `changes()` still takes 1.2%. It could be skipped for schemas that never call that function, but a mistake there would show one tenant another's count. Not built.

## The fifth round: the fifth minute

Short windows leave out checkpoints, so we profiled late ones. Each is one run on a shared machine.

| Share of all nodes' CPU, % | Any worker, migrated tenants, fifth minute, 6 cores | Go client, plain ledger, third minute, 8 cores |
|---|---|---|
| Commits a second, and µs for each | 20,005; 243 | 44,512; 134 |
| SQL, sealing and appending | 37 | 56 |
| The client's connection, with routing | 22 | 5 |
| The three stores | 10 | 8.5 |
| Checkpoints in the workers | 4.6 | 4.9 |
| Of those: reading the log back | 2.2 | 2.0 |
| Of those: pages, with their patches and compression | 1.9 | 1.3 |

We had suspected patches and Zstandard, which made a checkpoint four times as dear. But a busy worker already compresses less, and the two are under 2%.
The stores cost twice what the workers' checkpoints do, and mostly for each checkpoint, not each byte: one with almost nothing in it took about 2.5 ms on each store, for three
fsyncs and their wake-ups. A quarter of a store's CPU is Go's monitor thread.

At the peak, checkpoints come from the bound of 256 MB on a worker's log that is not yet stored. Doubling it should save about 6%, but a failover would then replay twice as much.
The wait after a failure comes first, so it stays.

[Parts of one loop](one-loop.md) gave nothing at the peak. Fsyncs 1, 2 and 4 ms apart took 197, 201 and 203 µs.

For the highest rate within 10 ms, one cluster cycled through settings at 11,000 commits a second on 6 cores, with timed checkpoints, for about twelve seconds each:

| | p99, ms | CPU µs |
|---|---|---|
| Two, three and four threads | 12.0; 10.7; 14.3 | 341; 366; 386 |
| A checkpoint sleeps, or yields, every 0.2 ms | 11.7; 12.4 | 349; 347 |
| The log's thread has a slice of 0.1 ms, so that it gets a core sooner | 13.5 | 352 |
| No gap between fsyncs | 13.7 | 353 |

None helps. The cores were about two thirds busy, and the rest is queueing. 87dad97 held 55 and 70% of its peak in two runs of three, so twice that rate is more than our peak.

### The result, after five minutes

Until now we had quoted 20 s at the peak, which gave 2.2 to 2.5 times PostgreSQL's commits for each CPU-second via any, and 3.0 to 3.8 with the Go client.
After five minutes, in one run each, it is less. [past-runs.md](past-runs.md#after-five-minutes-at-peak) has the method.

| CPU µs a commit, and the ratio | PostgreSQL | Any worker (aim 2.5) | The Go client (aim 3.5) | The proxy, with its CPU |
|---|---|---|---|---|
| Migrated tenants | 432; 415 beside the proxy | 227; 1.91 | 164; 2.63 | 201; 2.07 |
| The plain ledger | 401 | 210; 1.91 | 148; 2.71 | 232; 1.73, in a later run |

Both aims are missed by a quarter. On migrated tenants they would need 173 and 123 µs, and the stores and checkpoints together are only a seventh of the profile above.

We expected the long run to lower the ratio by that seventh. But on the same machine, short runs of the plain ledger, each alone, gave only 2.0 via any, three times: 155 to 172 µs against
PostgreSQL's 315 to 342. Five minutes beside two other systems cost Paddock 29% more, and PostgreSQL 24%. These runs can't tell the minutes from the neighbours.
So the earlier 2.2 to 2.5 owed most to PostgreSQL's 339 to 435 µs in those runs, since ours were 153 to 173 then too.

Two figures were worse than in that earlier comparison, and we haven't found out whether the code, the machine or the shorter warm-up is why. With the Go client, 6 s at the peak took 135 and 147 µs,
where 20 s had taken 108 to 114. One client's p50 via any was 1.00 and 1.22 ms, where it had been 0.78 to 0.86. The second of each pair ran while the host was busy.
It is probably not the code. In turn on one busy machine, that build took 99 and 100 µs with the Go client, and this one 95 and 102. One client's p50 was 2.9, 1.5 and 1.2 ms, against 1.7, 1.1 and 1.1 now.
