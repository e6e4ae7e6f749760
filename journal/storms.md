# What open tenants wait for in a storm

After [the ranks](order.md) and [cheaper wakes](wakes.md), three things were unexplained or unmeasured: waits of a second at a storm's start, a p99 of three times the calm one at 400 wakes a second, and
overload with the cores full. A developer who had written none of that code (a model) tested the gate, and then traced these.

**The second was the generator's own. Overload through the proxy had collapsed to under half of the peak, and now holds. Sleeps are hardly felt. While tenants wake, twice the calm p99 is still missed, and so is a third of the CPU.**

Each figure is one run on twelve cores of a shared host, with the data in memory unless it says otherwise. The host's speed varied by a third between runs.

## What the test of the gate found

| Promise | What broke it | Test |
|---|---|---|
| Checkpoints never starve | [Urgent chores took every turn](bugs/urgent-chores-starve-checkpoints.md) | `TestUrgentWorkLeavesOverdueWorkItsShare` |
| Open tenants, then failovers, then wakes | [Requests had no ranks at their own gates](bugs/requests-queue-without-ranks.md) | Four, which that file names |
| Failovers end within 10 s | [Wakes kept the stores' queues long](bugs/glances-hide-swamped-stores.md) | `TestAGlanceFeelsAQueueSoonerThanAReadOfAQuorum` |

It read the turns' paths in `pace`, the guard, the arrivals and the clients for a leak or a lost wake-up, and found none.

## The first two seconds

In the fleet of 12 workers, 8,000 callers connect at once and wake 14,000 tenants. The open tenants' callers share their process and their pool of connections. We timed the steps of each request there, and added a second process that used the same tenants.

| Open tenants' p99 over the storm, before any change | ms |
|---|---|
| In the storm's process | 849 |
| Of that, until its own pool gave the request a connection | 626 |
| In another process, through the same proxy | 35 |
| The same, with a new connection for each request | 53 |
| The same, straight to the writer | 24 |

So neither accepting connections nor the proxy makes that second. The queue of connections never overflowed. An application that starts 8,000 calls at once delays its own other calls, and no server can mend that.

## Why the p99 still triples

These are the stages of an open tenant's commit at its writer in `paddock bench wakes --cores 8`, as median and p99 in ms. That build had four more threads in each worker, to rule out a want of those.

| | Until its SQL starts | Its SQL | Its standby and the log | One write of the log, to memory | A goroutine's wait for a thread |
|---|---|---|---|---|---|
| Calm | 0.0, 0.2 | 0.2, 0.4 | 0.2, 0.7 | 0.1, 0.3 | 0.0, 0.1 |
| In a burst | 0.1, 1.2 | 0.1, 1.0 | 0.7, 5.7 | 0.1, 3.3 | 0.0, 0.5 |
| And a collection | 0.1, 0.9 | 0.1, 1.1 | 0.7, 4.9 | 0.1, 3.0 | 0.0, 0.3 |

A write to memory that takes 3 ms is a thread that waits for a core. A burst is 1,000 wakes in one second, at over 4 ms each, so with the others' own work about six of the eight cores are busy.
A commit wakes a thread five times or more, and at that load one of those often finds every core taken. The first answers' 100 ms allow a burst to be spread by only a tenth.

| Tried | Outcome |
|---|---|
| More threads for each worker | Nothing: 9.0 ms, against 8.6 |
| Slices of 0.1 or 0.7 ms for a worker's threads or only its log's, and `SCHED_BATCH` for the stores, in seven combinations that took turns within one run | Nothing: that stage's p99 was 5.8 to 7.2 ms, against 6.0 |
| **Sleeps in batches of half a tenant for each core every 25 ms, not two every 50** | The p99 meanwhile went from 5.5 ms (calm: 2.0) to 2.1 (1.9), 3.4 (3.0), 4.4 (2.4), and in a slow run 10.2 (2.8). At most 40 a second now go to sleep for each core, not 80 |
| In a flood, a gate of at least 1/2 for each core, not 2 (commit c14232fe) | The others' p99 went from 68 ms to 40, and wakes from 1,210 a second to 1,118. **Reverted:** on a real, shared disk, `paddock bench stampede --fault cold` then had 354 of its 8,000 refused, and stock clients don't retry |
| Waiting wakes put collections off, as tenants to inherit do (the same commit) | In a flood, collections had raised the p99 of the first stage from 2 ms to 25. With this and the row above, the others' p99 was 37 ms: 59 in the first second, and then 15 to 22. Its own gain is within the noise, so it went too |

One run of that commit on the shared disk went far worse. The others' p99 was 3 s, and 1,726 of their requests were refused as wakes. We take the disk for the cause of the waits, but didn't trace why open tenants counted as cold. A failed read of their heads would do that, and is now repeated.
After the revert, a run on that disk had no failure. The others' p99 was 7.9 ms in the calm, 32 while tenants woke and 8.5 while they slept. The first answers' was 129.

## Growth

From 3 workers to 24, with 3,600 tenants and 600 requests a second, the busiest writer and the busiest standby were within 1.5 times an even share after 32 s. No request failed, or waited over 0.3 s, then or on the way back to 3.

## A wake's budget

This is `perf` over all workers and stores, for 3,000 tenants that woke, migrated, committed once and slept. The machine was crowded, so only the shares count.

| Part | % |
|---|---|
| Go's scheduler and its monitor | 18 |
| The migration: a new connection and its end 3, Paddock's list 6, the step and its commit 2, a second look 4 | 16 |
| Sockets and TLS between nodes, for 36 messages | 14 |
| The stores' heads, files and fsyncs | 13 |
| The checkpoint and its upload | 6 |
| The first commit, with its pages | 6 |
| The workers' calls to storage | 4 |
| Looking after the tenant while it is open | 3 |
| The rest, in parts of under 2% | 20 |

The second look is gone, since the last step has already checked the list. The migration's stack now grows in one step, which is part of another 1.5%. To reach a third of 0.3.0, nearly half of all this would have to go, and no part is that large.
The scheduler and the sockets follow the number of messages, which [batching didn't lower](wakes.md#what-lost) at this rate. What is left to try changes the protocol: a claim with no read before it, or one call that claims and publishes.

## Ten times the peak, with the cores full

This is `paddock bench overload --cores 2 --via proxy --kill --times 10 --tenants 1000`. The proxy shares the two cores. Stock clients wait for their answers, so their 8,192 connections send only about as much as is served.

The workers were partly idle, and the proxy took 100 µs for each commit, against 29 at the peak. [It had left its shared connections](bugs/lagging-proxy-leaves-shared-connections.md).

| Each with those above it | Seconds | Peak, commits a second | Goodput, % | Longest wait, s | Light tenants' refusals |
|---|---|---|---|---|---|
| Before | 16, 14 | 14,280 and 14,629 | 41, 45 | 6.4, 5.0 | 0 |
| More shared connections as they fill, for requests with no route too. No goroutine for a request that only queues | 14 | 16,095 | 43 | 7.4 | 0 |
| **The proxy's own lag is no silence.** New connections go straight to the loop | 30, 50 | 10,441 and 11,828 | 87, 106 | 8.8, 5.3 | 0 |

The last runs were longer, so the failure weighs less in them, and their peaks were measured while the host was slow. The run of 50 s served about 14,000 a second before the kill, 5,400 in its second, and 11,700 afterwards.
Our first guess was the second row, and by itself it gained nothing, since the requests weren't using those connections at all.

## A second test

An independent tester (a model) woke 4,000 tenants at once through the proxy, on six workers, while 400 open ones took 500 writes a second. One caller in 30 had a timeout of under a second.
Every write had a mark of its own. Of 143,400, none was applied twice or after a 429 or 503, and no answer was another request's. After each storm every tenant slept, and goroutines and open files came back to their earlier numbers.

| During the storm, one run each | Longest wait of an open tenant, and of a cold one, s | Open tenants' failures, of 9,000 |
|---|---|---|
| No fault | 1.1, 3.8 | 0 |
| A worker is killed | 0.3, 3.2 | 0 |
| A worker is paused | 0.3, 2.3 | 0 |
| A worker is restarted | 0.5, 7.6 | 0 |
| Every fsync takes 0.4 s | 8.9, 9.3 | 1,627 |
| That, and a store has missed the open tenants' wakes | 9.1, 10.2 | 2,764 |
| That, and a worker is killed, at a load of about 200 on 20 cores | 9.3, 11.9 | 2,669 |
| A restart, at a load of about 300 | 9.3, 10.8 | 1,666 |
| The same build and restart, on quiet cores | 0.2, 2.6 | 0 |

No open tenant was refused as a wake in these runs. But reading found [four ways to that](bugs/open-tenants-are-refused-as-cold.md), and the last three rows have their fix.
The refusals on slow disks aren't the storm's: 1,705 failed with no storm at all, and 1,781 at d6901765, before this entry's changes. [That is a lead](leads/load.md#requests-that-took-long).
