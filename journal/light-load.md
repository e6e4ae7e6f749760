# CPU at light load

## The problem

A worker of the intended fleet makes 200 commits a second, and is idle between them. A commit then cost about ten times what it
does at the peak, and made about 30 context switches in the workers. A skeleton with the same messages and fsyncs on one epoll loop, and today's SQL,
makes 5.4 and takes 0.36 times the CPU. That is the roofline here. The rest was threads waking each other:

- Go wakes an idle thread whenever a goroutine becomes runnable. That thread finds nothing to do.
- Any system call that the scheduler is told of wakes its monitor thread, which then polls every 20 µs until the process is idle again.
- A blocking fsync makes the monitor hand the thread's work to another.

All machines were virtual, and most shared their hosts: one build took from 800 to 1,550 µs within minutes. So builds ran in turn, and only
figures within one table compare. Figures are for each commit, through any worker, with three workers on one machine unless stated.
"Kernel" is the kernel's own threads, which `paddock bench` doesn't count.

## The result

An otherwise idle machine, the servers on 8 cores, 400 tenants. Three rounds in turn, each measuring for 3 s. Each row adds one change, by a switch in a scratch build.

| 600 a second | Workers, µs | Their context switches | Stores and coordinators | Kernel | p99, ms |
|---|---|---|---|---|---|
| 87dad97 | 1,279; 1,257; 1,719 | 32 to 34 | 193 to 275 | 56 to 75 | 2.6; 2.5; 3.6 |
| This code, with all four below switched off | 1,392; 1,673; 1,400 | 37 to 39 | 245 to 298 | 59 to 77 | 2.4; 3.4; 3.0 |
| The log's own thread | 1,385; 1,460; 1,733 | 33 to 35 | 243 to 285 | 62 to 71 | 3.1; 3.1; 4.2 |
| Threads that follow the load | 954; 1,140; 1,018 | 21 | 170 to 203 | 59 to 60 | 3.0; 3.4; 3.2 |
| Hidden reads of the disk cache | 947; 892; 707 | 15 to 16 | 166 to 197 | 58 to 61 | 3.3; 3.3; 2.5 |
| **No needless nudge** | 834; 826; 989 | 15 | 172 to 220 | 58 to 61 | 2.8; 2.9; 3.7 |

| All nodes | 87dad97 | Now | Ratio in each round |
|---|---|---|---|
| µs a commit at 600 a second | 1,520; 1,471; 1,963 | 1,003; 987; 1,198 | 0.66; 0.67; 0.61 |
| µs a commit at 5,000 | 707; 720; 758 | 456; 463; 474 | 0.65; 0.64; 0.63 |
| p99 at 5,000, ms | 3.2; 2.4; 2.7 | 2.8; 3.0; 3.2 | |
| An idle worker, % of a core | 1.06; 0.98; 1.41 | 0.85; 0.85; 0.93 | |
| Its wake-ups a second | 306 to 309 | 181 to 184 | |

The aim was a half, and we have about 0.65, which is 1.8 times the roofline. The log's thread gains nothing alone, and is what makes one thread possible. The last change saves half
a switch, and its CPU is lost in the noise. Of the 15 switches that are left, about six are the log's thread: it sleeps for a request, a write and a flush. Six are the wake-ups of the roofline.

What it costs others, with all four off and on, side by side on that machine:

| | Off | On |
|---|---|---|
| The office at 1,500 a second: a posting's p99, ms | 2.9; 2.4; 2.8 | 4.7; 3.3; 4.5 |
| The stampede after a kill: a quiet tenant's longest wait, ms | 3,108; 1,856; 1,780 | 1,681; 1,388; 1,553 |
| The others' p99 meanwhile | 1,163; 184; 418 | 348; 145; 270 |

The stampedes shared one disk, so both columns are worse than one alone. The office paid because workers fell back to one thread between its reports and feeds.
A longer statement now keeps all threads for 2 s, not 250 ms, so such a mix should give up most of the saving. On another machine, three rounds in turn, a posting's p99
was then 4.1, 4.0 and 3.7 ms, against 6.1, 5.8 and 5.8 before, and 4.7, 3.9 and 4.4 with all four off.

At the peak, three pairs of runs on a noisy machine, with the log still on AIO, showed no difference that the noise didn't.

## The log

One Go thread throughout. Ranges are of seven runs on three machines, and of three for the blocking call. The worst figures of the first three rows come from one spell of a busy host.

| The log's write and fsync | Workers, µs at 600 a second | Kernel | p50, ms | Workers at 5,000 | Kernel | p50 |
|---|---|---|---|---|---|---|
| Blocking | 1,861 to 2,398 | 119 to 147 | 3.0 to 7.6 | 479 to 538 | 23 to 30 | 4.3 to 11.4 |
| A hidden `pwrite`, and the fsync by AIO | 797 to 1,687 | 229 to 493 | 1.3 to 6.3 | 265 to 376 | 76 to 117 | 1.2 to 8.8 |
| The same, starting the write-back at once | 1,029 to 1,780 | 191 to 381 | 1.6 to 6.1 | 334 to 392 | 59 to 81 | 1.5 to 8.7 |
| AIO with `O_DIRECT` and `O_DSYNC` | 910 to 1,323 | 171 to 236 | 1.3 to 2.1 | 297 to 376 | 59 to 70 | 1.1 to 2.4 |

Between neighbouring runs, the last two were within about 5% of each other. A direct log leaves nothing in the kernel's cache for checkpoints and takeovers, must
rewrite its last block by itself, and doesn't work on every file system. So we took the third ("Sync the log without blocking a thread"). After a write or an fsync that
was slow, it went back to announced writes for a while.

**That stalled.** A write that is hidden from the scheduler can still wait in the kernel, for the file system's journal or the disk's queue, and the worker's only
thread waits with it. We flooded an ext4 disk of 100 MB a second with another program's writes, and timed `/healthz` on workers under load:

| | Longest answer in each run, ms |
|---|---|
| Blocking calls, and all threads (87dad97) | 9, 10 |
| Direct AIO, one thread | 17, 14; one `io_submit` took 34 |
| Hidden `pwrite` and AIO | 23, **667**, **515**, 9 |
| **A thread outside the scheduler** | 12, 24, 18, 21, 34 |

Caution after a slow call can't help with the first one. An earlier prototype with direct AIO had twice waited over a second on separate machines. That didn't recur in
three runs. Its `io_submit` was hidden in the same way, so this is the likely cause, and it is unproven.

Now `rawfile.Syncer` keeps a thread inside what the scheduler takes for one long system call. It waits on an eventfd, calls `pwrite` and `fdatasync`, and signals another
eventfd, which Go's poller watches. The calls and the bytes are exactly those of 87dad97, so it works wherever that did, and no AIO context or fallback is needed.
The price is two of the runtime's private names, which it keeps open for other packages, and some CPU. Four runs each, in turn, of workers and kernel together:

| | µs at 600 a second | At 5,000 |
|---|---|---|
| Hidden `pwrite` and AIO | 975 to 1,387 | 497 to 550 (three runs) |
| The thread | 1,194 to 1,404 (three runs) | 497 to 657 |

The work also moved from the kernel's threads back into the worker's account. We paid that, since a worker that stands still costs more than a tenth of the CPU does.
io_uring would do the same without the private names, but containers commonly forbid it. It was not built.

The kernel rewrites the log's last page at each fsync, as it always did, with the same bytes where entries were acknowledged. A test tears such writes sector by sector.
Cutting the power of a whole cluster under load lost no acknowledged commit: once with the thread, after 191,291, and three times with AIO. A build
without the fsync failed that check.

## Threads

Workers have since left the governor for [a loop of their own](one-loop.md#the-second-round-a-loop-of-our-own).

`internal/base/threads` now governs every role. It samples every 25 ms, doubles the threads when they are 80% busy, and halves them after a quiet second. An average is too slow for
four things, which get every core at once: a sample that is 8 ms late, 32 goroutines waiting for each thread, bulk work such as a checkpoint of over 64 KB of log,
and a statement past its first 2 ms. The first also keeps a single thread from looking like a slow machine for long.

- A change of `GOMAXPROCS` waits for a collection under way, so a statement asks for it and doesn't wait.
- The first version stuck on two threads at 5,000 a second. The same work costs about 1.4 times as much there, and the log's thread counted too, so the load never
  looked low enough. Both are now allowed for.
- One thread with a *blocking* log is the worst of all, as the first table shows. The two changes need each other.

## The monitor thread

With both changes, the monitor still took 14% of a worker. Counting system calls showed why: 127 reads a second from the disk cache, all of cached bytes, caused 1,040 of its
wake-ups. `rawfile.ReadAt` first tries `RWF_NOWAIT`, hidden from the scheduler, and they fell to 98. A read that misses the cache may still start the disk's read-ahead on that thread.

The timer that rouses a spare standby fired after nearly every commit, and is now stopped once no answer waits. Go still wakes for a stopped timer until it tidies its heap, which
starting another timer makes it do.

## An idle worker

Periodic chores now share their wake-ups (`internal/base/pulse`), and a store's tick went from 20 ms to 25 to fit. What is left is the 25 ms tick itself. Each one wakes the worker's thread
up to twice, since `epoll_wait` counts whole milliseconds, and the monitor twice. A timerfd would make that one wake-up, but the monitor would then sleep through a
goroutine that doesn't yield. A slower tick for an idle worker would delay its first failover, and the intended fleet has no idle workers. Neither was built.

## On separate machines

Six machines of 2 cores with one worker each, at 200 commits a second a worker. Three rounds in turn, and means over the machines. The whole machine is its time neither idle nor
stolen, and includes its network tunnel, which took 700 to 830 µs.

| | The worker, µs | The whole machine | p99, ms | Longest, ms |
|---|---|---|---|---|
| 87dad97 | 1,768; 1,734; 1,731 | 3,345; 3,370; 3,466 | 20; 27; 33 | 35; 44; 105 |
| Now | 1,300; 1,378; 1,281 | 2,907; 3,220; 3,022 | 28; 26; 17 | 82; 109; 41 |

That is 0.76 in the worker, but only 0.9 in the machine, against an aim of 0.6. Half of a machine's time goes to the tunnel and the kernel, and follows the packets, which haven't changed.
An earlier measurement of 87dad97 gave a further 0.8 for one worker on a machine in place of three, so the manual advises that.

[packets.md](packets.md) takes it from there.

## The second round: p99 first

The saving had a price. At 5,000 commits a second p99 was 3.9 to 4.8 ms, against 2.9 to 3.2 in 87dad97. There were two causes.

**One thread was kept up to 80% of a core,** and a commit queues for a worker's thread five times. One cluster changed its setting every second, on a virtual machine
of 8 cores with the servers on 6. Two runs, with ten seconds of each setting, and 87dad97 just before each:

| 5,000 a second | CPU µs | p50, ms | p90 | p99 |
|---|---|---|---|---|
| 87dad97 | 750; 723 | 2.5; 2.5 | 4.2; 4.2 | 8.1; 8.2 |
| One thread, and all for bursts and bulk work | 472; 483 | 1.6; 1.6 | 3.8; 3.8 | 12.4; 11.4 |
| Two threads | 624; 621 | 1.6; 1.8 | 2.7; 2.9 | 6.5; 6.9 |
| **The new governor** | 622; 650 | 1.7; 1.9 | 2.6; 3.3 | 4.8; 7.0 |

We tried to keep the one thread. On a noisy machine, where two threads gave a p99 of 6 ms, none of these got below 10: no yield before writes and fsyncs, a yield after
each job, no periodic review, and a second thread for 3 ms whenever two jobs wait, which also cost 574 µs. So p99 won, and most of the saving at that rate is gone.
Threads now follow the square-root rule of queues, which gives a second one at 0.4 of a core. Sixteen waiting jobs, or a sample that is 90% busy, get every core at once.

**The first touch of a huge page** took 8 ms on these machines. At 600 a second, it was all that a trace showed to run for over 1.5 ms. The heap is now
[touched ahead](takeover.md), and those are gone.

**Idle stores and coordinators** were a seventh of the CPU at 600 a second. A store now ticks only while it has calls, an idle process samples itself every 200 ms, and etcd's
heartbeat is 200 ms. Three clusters ran side by side on a busy machine, once. The changes weren't measured apart:

| % of a core, and context switches a second | 87dad97 | The first round | Now |
|---|---|---|---|
| A store | 2.5; 495 | 1.5; 251 | 0.8; 148 |
| A coordinator | 3.6; 685 | 3.2; 662 | 1.9; 351 |
| A worker, at 200 commits a second | 39.4; 6,322 | 23.0; 2,544 | 23.3; 2,574 |
| All, µs a commit | 2,281 | 1,445 | 1,331 |
| An idle worker, in another such run | 2.0; 374 | 1.6; 234 | 1.5; 240 |

[Fewer hand-overs](one-loop.md) gave nothing on one thread. On an idle machine of 32 cores, three runs in turn with 87dad97, the ratio is now 0.60, 0.51 and 0.60.
[past-runs.md](past-runs.md#light-load) has the figures. That is about 1.6 times the roofline, with 13 context switches in the workers against 5.4.

| What is left at 600 a second | % |
|---|---|
| The log's thread: its write and fsync 16, and being woken and ringing back 6 | 22 |
| SQL and its commit, on cold caches | 23 |
| Sockets in the kernel, of which some is also in the row above | 12 |
| `epoll_wait` and the scheduler | 11 |
| Stores and coordinators | about 10 |

- The file system here has no journal, so each `fdatasync` also writes the inode, whose time has changed. That is a third wait, and 3%. `O_DIRECT` and `O_DSYNC` make the same three.
- Only AIO would take the log's thread away, and [it can stall](#the-log).
- etcd passes each renewal of a session to its leader over a new TLS connection. Renewing at the leader would save about 1% here, and more in a large fleet. Not built.

What the governor costs others, against all threads always, in turn on the machine of 8 cores:

| | All threads | Governed |
|---|---|---|
| The stampede after a kill: a quiet tenant's longest wait, ms | 3,053; 3,211; 3,057 | 2,701; 2,770; 3,157 |
| The others' p99 meanwhile | 156; 236; 141 | 150; 131; 219 |
| A worker with half its CPU taken: p99 in the first 10 s | 15; 18 | 20; 15 |
| From then on, over the healthy p99 | 0.72; 1.14 | 1.00; 1.31 |

In the office mix at 1,500 a second, a posting's p99 was 3.7, 4.9 and 7.2 ms, in turn with 87dad97's 4.2, 5.1 and 7.5.

## Wrong guesses

- That the fsync was the monitor's only cause. One cached `pread` in every other commit was enough to keep it awake.
- That a small buffered write never waits.
- That `O_DIRECT` was where the gain of AIO lay.
- That p99 would hold up to a busy thread.
