# Bystanders in a failover

## The problem

A worker with 8,000 open tenants fails, and each sends a request within a second. On three workers of two cores, the two that are left take over 4,000
each. Everyone else's p99 went from about 10 ms to over a second, and the longest wait was 3 to 4 s. [Earlier attempts](takeover.md) had each changed one thing, and each gain was lost in the noise.

## Method

`paddock bench stampede --large-mb 20 --cores 6 --workers 3 --office-rate 500`, on one virtual machine of 8 cores whose host was shared. Each figure below is one run unless a range is given, and the same build varies by a third.
[Performance](past-runs.md#failover) has the final figures, from a quiet machine.

**The generator was part of the figure.** It opens thousands of connections on the two cores that are left. A request that does nothing had a p99 of 220 to 450 ms in it. The scenario now reports that, and
keeps the generator from collecting. "Probe" below is a second process, with open connections, that sent the other tenants 300 small writes a second.

A kernel profile gave the CPU. Go's execution trace gave the waits: for each place where goroutines block, how long they were blocked, and how long they were then runnable.

## What a takeover costs

It makes two calls to storage, each fsynced on three stores, and sends the other standby a fence, an attach and the settled head. The calls and fsyncs are shared, so none of that is the bound. CPU is.
At the start a tenant cost its new writer about 1,050 µs on this machine, on top of the load that goes on, which takes 0.6 to 0.8 of a worker's two cores:

| | µs a tenant, at first | Then |
|---|---|---|
| First touches of memory, 175 KB | 200 to 450 | About 10 |
| Collections | 80 | 0 to 60 |
| The first request as any other: HTTP, forwarding, SQL, the commit | 280 | The same |
| Opening: the catalog, the index, the log's tail, and SQL's first pages and schema | 230 | Less the index |
| Two calls to storage, and the protocol | 160 | The same |
| Growing new goroutines' stacks | 80 | Less, but not measured apart |
| A new token | 75 | 35 |
| A new connection | 60 | The same |

The rows come from different profiles, so they don't add up. What no design avoids is the request, its connection, its token, its pages and a takeover of perhaps 100 µs: about 625 µs.
With 1.2 free cores, 4,000 tenants then take 2.1 s, and the last has waited 1.1 s. So on this machine a wait of 1 s is beyond the roofline even with no regard for bystanders.

## What bystanders waited for

1. **First touches.** A quarter of the workers' time. The first touch of a huge page stopped a thread for 8 to 20 ms, often under the replicator's mutex. With small pages the workers took 10 s of CPU and not 7.
2. **Collections,** two of them, of up to 170 ms. The collector had paced itself for a calm heap, so every goroutine that allocated had to help.
3. **Go's run queues.** A commit has six hops, and each waited a round of the poller, which took 15 to 20 ms.
4. **The gate.** Held requests took its places while it was open, and passed it only once it was full.
5. **`paddock status`.** Counting 10,000 replicas held the replicator's mutex for up to 10 ms, and the scenario asks ten times a second.
6. **Their own repairs.** Each holds a tenant's answers for two round trips.

Not the log's fsync: with the data in memory, the figures were about the same.

## Each change

After a kill. Each row adds to the one before.

| | Longest wait, s | Probe's p99, ms | In the generator | Each worker's CPU, s |
|---|---|---|---|---|
| Before | 2.8 to 4.0 | 702 | 920 to 1,380 | 6.4 to 9.8 |
| Opens wait for an idle thread, and repairs for the requests | 2.8 to 3.5 | | 500 to 1,030 | 6.5 to 7.9 |
| The reserve of memory, and tokens signed again | 2.2 to 2.5 | | 320 to 520 | 5.7 to 6.3 |
| Stacks grown at once, and templates' index nodes shared | 2.6 | 164 | 745 | 5.5 to 5.9 |
| A smaller share for the line, and held requests pass the gate first | 2.6 to 2.8 | 113 to 131 | 380 to 450 | 6.0 to 6.6 |
| **The line's thread helps the others first,** and the status is counted in steps | 2.9 to 3.6 | 51 to 56 | 340 to 410 | 5.4 to 6.8 |
| Takeovers start 16 at a time | 3.3 | 39 | 250 | 6.1 to 6.2 |
| One place in line for each tenant | 2.8 | 61 | 550 | 5.5 to 5.6 |
| Two turns at a time | 2.6 | 84 | 300 | 5.5 to 5.6 |
| Four | 2.3 | 119 | 220 | 4.8 to 4.9 |

The fourth row's gain, and the batches' on the workers, are within the noise. The batches took the stores from 2.3 to 2.5 s each to 1.8 to 2.2.

**The last three rows are a real trade.** Short queues mean small batches, so every commit costs more, and less is left for the takeovers. The line now gives one turn at a time to requests under a second old,
and doubles that with each second. Where the cores can meet both targets bystanders come first, and where they can't, the longest wait does.

A worker starts up to 96 takeovers a tick, not 32, since the line now bounds their CPU. That gave 3.3 s against 3.6, and 48 ms against 56, which is within the noise.

### The reserve

A standby knows how many tenants it would inherit. It keeps 160 KB ready for each: it raises the collector's goal by 96 KB, has the kernel back the heap up to that goal, and does the same for the next 64 KB of pages.
It collects at the old size by itself while clients are calm, so the room is there at any moment, and no goroutine has to help such a collection.
A standby for 4,000 tenants so takes about 900 MB where it took 260, and no more in the failover, where it grew by 700. That is within its budget. Below 256 tenants there is no reserve.

- **Room that follows the tenants left to inherit** vanished during the failover, and set off the very collection that it was for. It now falls only slowly, and while clients are calm.
- **A ballast** that is dropped at the failure needs a collection to free it, just then.
- **Free pages that Go keeps** are given back by its scavenger, which goes by the heap in use at the last collection. The kernel is asked behind its back instead, so Go takes those pages for released, and leaves them alone.
  The price is that an unused reserve stays until the worker restarts.
- **Touching and freeing 5 GB just before the run,** to make first touches cheap, changed nothing. So the host's share of their cost wasn't separated from the kernel's.

### A priority that Go doesn't have

[Gates with ranks](order.md) have since replaced this.

A window that follows clients' waits reacts within tenths of a second, and a failover is over in two. It must also leave cores idle to be safe. `pace.Line` instead signals itself through the network poller,
which a thread asks only when its own queue is empty. Windows still pace the takeovers that nobody waits for.

- **The first version fed itself.** It earned one more turn for each millisecond of a round, and a turn takes most of one. Rounds grew to its limit of 16 turns.
- **The second took a whole thread.** Go asks the poller *before* it steals from other threads. So one thread served the line while the other had a queue of 20 ms. The line now reads how many goroutines are runnable, and sleeps while any are.
- **The third paused with Go's timer,** which on an idle thread lasts a millisecond, and gave one turn however many threads were spare. The line now uses a timerfd, and gives more turns to spare threads. On a quiet machine, one run
  with that had a p99 of 17 ms after a kill and 13 after a pause, against 28 to 77 and 18 to 60 in three before. But its longest waits were 1.9 and 2.9 s, against 1.5 to 1.8 and 2.3 to 2.5.
- **It can't see other processes.** With four workers and the stores on six cores, an idle thread is no idle core, and the probe's p99 stayed at 150 to 260 ms.

### A pause

Each waiting attempt had a timer, of up to a second, and those that the transport failed slept for a random time of up to another. So the oldest request could be the last to go on. They now stand in one line, oldest first.
It lets one search every 2 ms, and quickens once one has found a successor. At the start, the probe's p99 was 752 ms and the longest wait 4.6 s. Waking all attempts at the first success gave 240 to 540 ms and
3.9 to 4.0 s. The line gave 61 to 308 ms and 3.5 to 4.1 s, or 5.5 s in one run with one turn at a time throughout.

### The longest wait was the first request's

With four workers the longest wait stayed worse than 87dad97's: 1.4 s against 1.0 on 12 cores. We blamed the line, and then the window. But in every such run it was as long as the whole stampede, which first come, first served can't produce.

A worker with no route asks the tenant's home. A home that is no member may take over only after 3 s, and held the request meanwhile. So the standby never learnt that anyone waited, and took the tenant over among those that nobody asks for.
87dad97 did the same, and the more those takeovers gave way, the worse it became. With three workers every worker is a member, so it didn't show there.

Such a home now names the standbys at once. On a busy machine, three runs each, the longest wait on 12 cores went from about 1.6 s to 0.56 to 0.58, and on 6 cores it was 0.7 to 1.5 s where a quiet machine had given 2.2 to 2.6.
After a partition it went from 4.3 s to 1.9, in one run each.

## Tried and dropped

- **Requests for a dead writer wait in a line before they are forwarded:** 3.0 and 4.3 s, with a probe's p99 of 67 and 80 ms. No gain. With four workers, commits once took so long that the gates shed 498 requests.
- **No line before the claim,** only before the open: 216 ms against 164.

## Wrong guesses

- That the threads which follow the load made this build slower than 87dad97. In the traces the survivors already had all theirs before the failure. The likelier cause is the one above, which makes the longest wait that of all the work together.
- That the limit on takeovers bounded their CPU. It covered the claim and the publish, which are a sixth of it.

## Left

The profile is flat. Merging the fence with the attach, and one call to storage for many heads, would each save about 5%.
