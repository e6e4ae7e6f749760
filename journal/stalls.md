# Stalls

With 8,000 tenants, p99 was 9 to 47 ms even at low load, and a stampede delayed other workers' tenants by 70 to 140 ms.

## Method

Profiles showed nothing, since a stall takes little CPU, and on a busy machine every suspect looks guilty. What worked was
an idle 32-core machine and a build that logs the start and length of each suspect (a slow fsync, a checkpoint, a
collection) and of each request over 3 ms. A suspect that is active 8% of the time and overlaps 94% of the slowest requests
is a cause. Each figure below is one run, so small differences mean nothing.

## Steady load

`paddock bench --cores 8 --rate 5000 --duration 60s --worker-arg=--checkpoint-after=60s`, which is three times the
default rate of checkpoints.

| Commit | | p50 ms | p99 ms | p99.9 ms | Longest | Requests over 3 ms | Over 10 ms |
|---|---|---|---|---|---|---|---|
| 50f8184 | Before | 1.71 | 12.80 | 34.30 | 65 | 29,488 | 4,385 |
| 9d8425e | Paced huge pages, spread checkpoints, smaller steps of zeros | 1.68 | 4.22 | 8.83 | 16 | 10,277 | 143 |
| 9d8425e | The same with no moves into huge pages | 1.87 | 3.71 | 7.55 | 17 | 12,468 | 78 |

1. **Moving memory into huge pages** overlapped 4,104 of the 4,385. `MADV_COLLAPSE` holds the address space's lock while it
   copies. A call took up to 102 ms, and at 20,000 commits a second up to 1.7 s, for a p99 of 672 ms. One page at a time,
   with a rest of 200 times as long, still took up to 12 ms a page and overlapped 111 of the 143. Nothing is moved now:
   see [speed.md](speed.md).
2. **Checkpoints in bursts.** Each survey queued all that had come due in 250 ms, and workers that start together survey
   together. Checkpoints were running 14% of the time and overlapped 71% of the requests over 3 ms. They are now spread over
   the interval. The log's fsyncs took over 2 ms for 5.2% of the time before, and 0.7 to 1.4% after.
3. **New log segments** were filled with zeros and synced 2 MiB at a time, and now 512 KiB. The gain is small: of the requests over
   3 ms they overlapped 1,290 before, and 680 after with no huge pages.
4. **The workers' collections** are what is left above 10 ms: 68 of the 78. Each worker has one every 10 to 15 s, of 10 to
   30 ms, in which Go's idle markers take all the cores that the workers share.

Most of the requests that still take over 3 ms overlap a checkpoint. Here nine nodes share one disk, and a checkpoint makes
three stores sync a pack and an index.

## The stampede

`paddock bench stampede --large-mb 20`, with the other tenants' requests timed in the generator, at the worker that takes
them, and at their writer.

1. **A paused home.** After a pause, requests spent up to 314 ms at the first worker and far less at the writer. That worker
   had no cached route, so it asked the tenant's home, which was the paused worker, and waited for a probe to fail. A
   worker now uses the route that it knows as a standby, and passes over a home that has just failed a probe.
2. **The table of file descriptors.** Linux doubles it when it is full, and a process with threads then waits 25 to 39 ms for
   each doubling, with no accept or dial. Workers and the generator now grow it at the start. That did not change the others'
   p99 after a kill (69 ms before, 72 after), since they mostly have their connections already.
3. **The workers' collections.** The heap grows several times over within a second. After a kill, the worst moments (73 to
   97 ms) each had a collection of 50 to 60 ms, during which the node's mutex was unavailable for up to 26 ms.
   A ballast of 130 MB, to make collections rarer, cost 90 MB of memory for no clear gain (below), and was dropped.

| Commit | | Others' p99, kill, ms | Others' p99, pause, ms |
|---|---|---|---|
| 50f8184 | Before | 69 | |
| ccf88b1 | With the changes for steady load, and the table of descriptors | 72 | 104 |
| c1b0de7 | With the routing above, and the CPU work of [speed.md](speed.md) | 14, 34 | 27 |
| c1b0de7 | The same with the ballast | 17, 22 | 34 |

The first two rows are builds that log. The gain after a kill can't be divided between the routing, the CPU work and the
absence of logging. The longest waits at c1b0de7 were 0.98 s after a kill and 1.93 s after a pause.

## Wrong guesses

- That checkpoints were the main cause. The worst seconds were the first 16, before any checkpoint.
- That the generator caused the stampede's figure. Its times were within 5 ms of the workers' own.
- That scans of all tenants mattered. The survey took at most 2 ms, outside any lock that a commit needs.

## Minutes at half of the peak

The first soak had a p99.9 of 270 ms. The method was the same, with the disk's counters beside it, but the machine was shared, and
its host took 5% of the cores. Each figure is from one run of 4 to 11 minutes, at 12,000 to 16,000 commits a second.

1. **The kernel's late write-back.** Ten minutes in, it wrote 4 GB in three seconds, much of it the disk caches. The disk's flushes
   fell from 6,000 a second to 300, and that interval's p99 went from 10 ms to 40. This machine lets pages stay dirty for ten minutes;
   the usual 30 s would make it smaller and more frequent. The cache is now synced after each megabyte.
2. **Hot tenants in step.** All eight reached 8 MB of log together, and three stores each wrote them at once: waits of 138 and 253 ms,
   with the log's fsyncs at 30 ms. Each tenant now has a limit of its own, from 1 to 3 MB. A store's large write fell from 10 ms to 4.
3. **A buffer of 16 MB.** The longest waits that were left, 88 to 148 ms, all had a hot tenant's checkpoint and a worker's collection.
   A file past 1 MB grew its buffer to 16 MB with `append`, which clears the new room and can't be preempted meanwhile. We take it that the
   collection which this set off then kept the world stopped. Buffers now double, with `make`.
4. **Holes.** The file system is mounted with `discard`, so each hole waits for the disk. The hot tenants' first sweeps came with fsyncs of
   20 to 28 ms. Stores now make holes in the background, with rests. The spill file was worse: with 30,000 tenants it made 1,500 holes a
   second, under its lock. It now makes none under 256 KiB.
5. **New segments** overlapped 7 to 15% of the slow requests, and were active 1 to 4% of the time: see [log.md](log.md).
6. **The generator.** On two cores its own collections were half of all episodes, and above 16,000 a second it sets the figure
   by itself. It needs four cores or more.

What is left is queueing. Less batches at half of the peak, so the eight cores are 70 to 80% busy there, not 50%.
And each worker still collects about once a minute. In a trace, the goroutines that allocated meanwhile waited up to 25 ms. In one collection
they waited 52 ms for a goroutine that couldn't be preempted, the tracer's own, which supports the third item.

On an idle machine, one run at 2fef8c5 fell 5 s behind in its fourth minute, and hadn't caught up when it ended. The run wasn't logged,
and the next one didn't repeat it. Between the two, probes stopped queueing behind SQL, which had made every slow request look for a
successor. That is the likely cause, and it is unproven. It hasn't recurred in 50 minutes of later runs, at 23,000 to 26,000 a second.

Two more wrong guesses: that compaction stalls anything (it is 0.1% of the CPU, inside ordinary checkpoints), and that the shared disk
explained the first soak (a run with little else on the disk had waits of 112 to 210 ms in six of its seven intervals).

## Other programs on the same disk

The soak now logs the time of each second whose p99 is over 25 ms. Beside the disk's counters, most such seconds had a cause outside the cluster.

- **A compiler's cache.** Builds on other cores left 4 GB of dirty pages. Each burst of write-back, about 90 MB, stalled commits for 30 to 90 ms.
  Four of five minutes had a p99.9 of about 20 ms, or up to 31. With that cache in memory, it was mostly 12 to 17.
- **A `find` over the whole disk.** For its 15 s, every second had a p99 of 48 to 97 ms, though it read only 4 to 16 MB a second. That alone took a run of
  20 minutes to a p99.9 of 47 ms. All nine nodes share the disk here, so no standby can cover for a slow one.

The workers' collections were the first suspect again, since marking takes 40 to 80 ms of one of three threads. But in 14 of the 19 seconds that had one,
no request took over 25 ms. A few stalls of 35 to 114 ms remain unexplained. In the one that a profile caught, the servers' cores were nearly idle.

Not examined: write-back of the spill file, which a worker uses only when its memory is full.

## The stalls of 50 to 100 ms

A scratch build logged each slow fsync, each slow flush of the log, late timers, waits for the replicator's mutex, collections and large checkpoints. Beside it, a real-time
thread on each core logged when the host took that core. Each row is one soak of five minutes, on a virtual machine of 8 cores with the servers on 6. Its speed drifted between runs.

| Commits a second | Build | p99, ms | Longest | Flushes over 15 ms | Of which the disk's | Waits for the mutex over 12 ms |
|---|---|---|---|---|---|---|
| 11,000 | Before the heap was touched ahead | 16 | 116 | 108 | 2 | 451 |
| 11,000 | After, with other changes | 23 | 78 | 72 | 5 | 279 |
| 10,000 | The same, with later changes | 16 | 67 | 39 | 2 | 75 |
| 10,000 | 87dad97, just afterwards | 29 | 165 | | | |

It wasn't the disk, and it wasn't the host, which took a core for over 10 ms one to six times in a run.

1. **The first touch of a huge page** stops a thread for 8 ms or more on these machines, with whatever it holds. A trace showed that at light load. In the first soak, the worst stalls came while
   the heap was growing, and with waits for the mutex, so we take it for their cause. The heap is now touched ahead, from a system call. In runs of 15 s just after the tenants opened,
   the longest waits were 144 and 188 ms before, and 38 and 76 after, with other changes between.
2. **The kernel preempts the mutex's holder** when all cores are busy. In a build that counted, nearly every hold of 8 to 20 ms had one involuntary switch, no page fault, and at most 4 ms of CPU.
3. **A hot tenant's checkpoint** lasts 40 to 150 ms, and has one of its worker's two threads for much of that. One was under way about 5% of the time, and in 11 of the last soak's 30 stalls of over 35 ms.
   Resting between slices didn't help small checkpoints, and wasn't tried on these.
4. **The generator's collections,** on its two cores, were in another eight.

So they are fewer and shorter, and not gone: five of 50 ms or more, against 23.

## Waves of checkpoints

The goal was that the worst 10 s of 20 minutes, at 60% of the peak, have a p99 within twice the median's. We ran `bench app --cores 8 --zones 1ms --warmup 20s mix@1900` on an otherwise idle machine of 32 cores,
and set each second's p99 beside the workers' metrics, the disk's counters and the time that the host took. Each row is one run of about 11 minutes, which is all that machine was free for. Other changes lie between the two builds.

| p99 of the median 10 s and of the worst, ms | Reads | One-request commits | ORM transactions |
|---|---|---|---|
| Before | 5.5, 12.4 | 10.8, 27.4 | 30, 74 |
| With the checkpoints spread | 5.3, 13.3 | 9.6, 26.9 | 24, 67 |

**Before, 19 of the 24 worst seconds were in three waves of checkpoints,** three minutes apart, with 50 to 150 a second and none in between. They only expired history. The benchmark keeps two minutes of that, and each checkpoint sets the time of the next expiry, so tenants that were created together stayed in step.
Their gate didn't help, since it widens until clients feel it. With a retention of days a busy tenant makes no such checkpoint, but a wave still follows whenever the retention is lowered.

Each tenant now draws its time from a span of 0.2 s for each open tenant, up to 5 minutes. The tenth of the seconds with the most checkpoints had a mean p99 for reads of 10.5 ms, against 5.5 in the rest. Now it is 5.9 against 5.4. The tenants also checkpoint somewhat less often.

**The ratio is still 2.5 to 2.8, so the goal isn't shown to be met.** But the second run's worst seconds have another cause: in two stretches, the host took up to 5.7 of the machine's cores. Outside those, the worst single seconds had p99s of 10, 17 and 48 ms, which is within twice the medians.
What is left of our own is the collector: a second with a collection has 6.8 ms against 5.3. The workers' memory rose from 4.9 GB in the second minute to 5.6 in the tenth. [At a lighter load](levelling-off.md#the-indexes-of-pages), that is when it levelled off.

We also made the disk cache's tidying rest between its holes, and hold its lock for only a thousand slots at a time. It was found by reading, as the likely cause of an earlier run's worst window, just after which the workers' disks shrank. Neither run was long enough to erase a tenant, so that gain isn't measured.
