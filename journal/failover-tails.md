# What the slowest requests of a failover wait for

**Through the proxy, a failure now costs the other tenants about a quarter of what it did in 0.3.0, and the longest wait is about a second shorter. The goal of 25 ms for their p99 is still missed on 8 cores.**

## The problem

[Earlier work](bystanders.md) had only sent postings straight to workers, and had ended before the failed worker came back. Applications use the proxy.
`paddock bench stampede` now takes `--via proxy` and `--app-rate`, and times the return too. Its first run, a pause through the proxy, gave the other tenants a p99 of 414 ms, and an application's reads 467.

## Method

A scratch build wrote down every request's wait, and took Go's execution trace of the proxy and of the three workers that were left. We read the waits by tenths of a second, beside the workers' lines for slow requests.
All servers and the proxy shared 8 cores. The machine's other cores were overloaded, and the calm p99 ranged from 4 to 25 ms. Each figure outside the result's table is one run there, so only large differences mean anything.

## In the proxy

1. **All of a silent worker's requests left in the same instant.** Some 8,000 overflowed the shared connections, so everyone's requests went over HTTP, and waited for thousands of new connections.
2. **Each slow request had a goroutine that looked at the table of health** twenty times a second. In the worst 0.7 s, goroutines waited 1,800 s in all for its mutex. Every request takes that mutex.
3. **They went to any worker,** though the proxy knows the standbys.
4. **A request with no route could still be sent to the silent worker,** until that was given up.

| After a pause. Each row adds to the one before | Others' p99, ms | Longest wait of a quiet tenant, s | Of a hot one |
|---|---|---|---|
| Before | 414 | 3.4 | 3.5 |
| One timer looks after all of a worker's requests. They leave through a line, for the first standby | 86 | 2.8 | 3.0 |
| **The oldest leave first, and their connections are closed eight to a millisecond.** A worker whose health check hangs gets no request that could go elsewhere | 58, and 160 in a run whose calm p99 was 25 | 2.4, and 2.9 | 1.6, and 2.9 |

The first two rows were traced, and had an application's traffic too. In the second, a request kept its place at the worker while it stood in line, so that those behind it needed no goroutine.
But they then left in the gate's order, which puts a hot tenant's last. They now join the line as callbacks.

## In the workers

After a kill, the longest wait was about a second more than that of the last request in the queue. [Those requests had queued three or four times](bugs/requests-queue-twice-in-a-failover.md).

| After a kill. Each row adds to the one before | Others' median, p90 and p99, ms | Longest wait of a quiet tenant, s | Of a hot one |
|---|---|---|---|
| Before | 12, 30, 109 | 1.6 | 0.2 |
| A request that must open its tenant gets a goroutine, and the loop keeps its thread | 11, 27, 51 | 1.9 | 2.1 |
| **No request queues twice** | 9, 21, 35 | 0.9 | 0.2 |

The loop had been handed on 1,600 times a second, and had waited for a thread for a third of the time. The second row's gain is still within the noise. Its 2.1 s is the bug that the third row mends, which needs a race to show.

In a pause, about one request in a thousand of the other tenants waited a second. It had asked the paused worker only as its tenant's home, and then stood in line with that worker's own requests. It now leaves at once.

## The result

`paddock bench stampede --cores 8 --large-mb 20` ran three times with each build, in turn, on a 32-core EPYC machine that ran nothing else. "Now" is a5bd08d4. Two clusters ran at once, on cores of their own,
and the host held the cores back for 6 to 27% of the time that they worked. Each cell is the median and the range. No request failed, and all books were correct.

| | Longest wait, s: 0.3.0 | Now | Others' p99, ms: 0.3.0 | Now | The generator's own p99 now |
|---|---|---|---|---|---|
| A kill, through any worker | 2.4 (2.2 to 2.6) | 1.3 (1.3 to 1.5) | 80 (57 to 303) | 55 (47 to 89) | 8 to 34 |
| A pause, through any worker | 3.3 (3.0 to 3.4) | 2.2 (2.1 to 2.3) | 74 (56 to 111) | 85 (44 to 154) | 23 to 88 |
| A kill, through the proxy | 2.6 (2.4 to 3.3) | 1.4 (1.4 to 2.0) | 332 (324 to 365) | 69 (59 to 80) | 5 to 16 |
| A pause, through the proxy | 4.1 (3.5 to 4.5) | 2.5 (2.3 to 3.3) | 260 (195 to 430) | 61 (58 to 62) | 21 to 34 |

That includes every other change since 0.3.0. In the 5 s after the worker's return, the others' p99 was 8 to 15 ms, and nobody waited over 0.15 s.

**The generator had itself become part of the figure.** That of 0.3.0 had a p99 of 2 to 11 ms for a request that does nothing. Today's reuses goroutines, which start each other in turn, and that is too slow when thousands all wait.
A burst's requests now get goroutines of their own, and its p99 was 1 to 4 ms in the runs below. The table above wasn't measured again.

### A narrower gate

The gate for failovers keeps at least 16 under way for each core, and 32 at rest. Commit 315ae2d1 has 10 and 12. These are single runs on the busy machine.

| | Others' p99, ms: as it is | Narrow | Longest wait, s: as it is | Narrow |
|---|---|---|---|---|
| A kill, through any worker | 71 | 64 | 1.7 | 2.0 |
| A pause, through any worker | 109 | 21 | 1.8 | 2.1 |
| A kill, through the proxy | 52 | 33 | 1.0 | 2.2 |
| A pause, through the proxy | 67 | 35 | 2.4 | 2.5 |

It is a real trade. We kept the wide gate, since the longest wait comes first, and the narrow one met 25 ms only once.

## What is left

A takeover with its first request costs its new writer about 0.9 ms, and no part of that is much over a tenth. So 8,000 of them keep three workers of two cores busy for nearly 2 s, and another tenant's commit waits 2 to 3 ms at each of its hops.
The worst moment is the first 0.2 s, when the hot tenants replay their logs and work off their backlogs. The proxy also collects its garbage once, for 30 to 90 ms, as its 8,000 new connections arrive.

**A pause through the proxy sometimes still costs far more.** In two of five runs on the busy machine, everyone waited up to 0.4 s, from 1.4 to 1.8 s after the pause, just as the proxy sent its backlog on. The others' p99 was then 160 and 230 ms.
Neither run was traced. The second had `--app-rate 200`, and that traffic's p99 was 250 ms for reads and 750 for transactions. After a kill, in one run, it was 44 and 245.

## A silent zone

Nine workers in three zones served 3,000 tenants, at 1,500 requests a second through a proxy. One zone then went silent for 16 s, with its store and its coordinator. In one run, the longest wait was 1.5 s.
From 10 s on, the p99 was 7 ms, as in the calm. In the 25 s after the zone's return it was 10 ms, nobody waited over 0.05 s, and the zone got its share of the tenants back. No row was lost or doubled.

That load has no interactive transactions. The waits of [5.3 s under `paddock verify`](zones.md) are for a transaction whose client has vanished, and the API promises such a transaction 5 s. We left that alone.

**On 30 machines the goal of 5 s was missed.** That run had an application's traffic, 40,000 tenants, and dca2097f, which is just before these changes. It had waits of 7 to 9 s, and 3,312 refusals, and wasn't repeated.
Its logs show many requests that queued for 0.5 to 3 s only to be sent elsewhere, which is now mended. But over half of the logged waits of 2 s or more ended at one worker, which had taken over 1,212 tenants, twice the mean.
The longest there were in the queues of a few of the busiest tenants, most likely for their write turns. Nothing here helps those.

## Other things that were timed against 0.3.0

None of these showed a clear gap, so nothing was changed for them. Each cell is one run on the busy machine, unless it lists more.

| | 0.3.0 | Now |
|---|---|---|
| `bench app mix@1400` on 600 tenants, with a checkpoint of each every 10 s: p99 of reads, commits and transactions, ms | 15, 62, 96 | 6.5, 21, 36 |
| The reads' p99 in its best and its worst second | 6, 22 | 2, 43. The second worst had 8 |
| Its CPU for a request, µs | 369 | 262 |
| `bench large`, at 570 MB: the import, s | About 3 | About 2 |
| Its p99 at 500 commits a second, ms | 11 | 11 |
| Its longest wait when it opens cold, after a kill, and in a move, ms | 273, 83, 14 | 147, 53, 19 |
| Its p99 from 3 s after the kill, ms | 5 | 30 |
| A bank feed's median, ms | 7.3, 6.7 | 6.2, 7.6 |
| Tenants created a second, each with a token. The median and range of 12 runs on the idle machine | 1,500 (1,320 to 1,880) | 2,010 (1,690 to 2,150) |

We didn't trace the one second of 43 ms, or the 30 ms after the kill. Since 0.3.0 created tenants at 0.69 of 0.2.0's rate, today's is about 0.92 of it. The audit log makes four fsyncs for a tenant and its token, by design.

In 25 minutes of `mix@200`, with checkpoints every 2 minutes, each worker stayed between 420 and 510 MB. Over the last 10 minutes they grew by 1 to 19 MB. The proxies levelled off at 140 MB, and the stores at 105.

A tenant of 4.7 GB ran only on the overloaded cores, in memory, at 100 commits a second, and not beside 0.3.0. No request failed. Its longest wait was 1.1 s when it opened cold, 0.2 s after a kill, 1.0 s after a pause and 0.1 s in a move.

## Wrong guesses

- That a proxy's questions to a paused standby would hold reads up. They don't: in the first 0.8 s of the pause no read of the first run took over 15 ms.
- That importing had become slow, since the 4.7 GB took 150 s. Most of the check's CPU went on handing each page's read to another goroutine. But that happens only where the kernel can't promise a read without waiting, and this data was on tmpfs, which makes no such promise.

## The changed test

`TestACrowdOfWatchesLooksSeldomButNeverPastItsDueTime` tested the rule by which a crowd of watches slowed down, which is gone. `TestACrowdOfWatchesNeedsNoGoroutinesAndNoneIsLate` runs 5,000 real watches, and checks both of its aims.
An independent tester (a model) judged it stricter than the old one, which only did sums. But its one worker is never given up as silent, so it missed the first bug below.

## The second test

That tester found two bugs, both fixed: [a request that was due could wait behind the leaving crowd](bugs/due-request-waits-behind-a-leaving-crowd.md), and [those that had queued could skip a recovered worker's throttle](bugs/leaving-requests-skip-the-throttle.md).
The line for queued requests and the rule for hanging health checks now have tests. The race detector found nothing in the clients, `pace` or `mux`.

Five workers then served 100 tenants through a proxy, at 500 uneven writes a second, on overloaded cores. In no run was a row lost or doubled, or there after a refusal. These crowds were of hundreds, so only the package's tests have thousands.

| Trial | Runs | Outcome |
|---|---|---|
| Two workers pause, 1.3 or 4 s apart | 3 | No error. The longest wait was 1.6 s |
| One worker after another pauses for about as long as it takes to give it up | 1 | No error. The longest wait was 1.5 s |
| Two pause in turn, while three tenants ask for more than they can get. The first is the busiest tenant's writer | 4 | The other tenants had no error, and waited up to 1.8 s. Those three were answered or refused within 9.3 s, up to 231 times with an unknown outcome |
| The same, with any two workers | 2 | The longest waits were 9.3 and 10.4 s. We didn't trace the second, which the generator measured at a load average of well over 100 |
| Three reports run for 27 s, while each worker twice pauses for 0.4 s | 1 | All were answered, and none was sent again |
