# What the path costs, and its floor

## The problem

With [equal runners](all-cores.md) and [loans](loans.md), a request of the mix took 266 µs where 0.5.0 took 216. **We found about half of that in loans and copies, and the rest in colder caches. The path itself is within a few percent of what its packets and fsyncs allow, so we cut almost nothing.**

## The account

These are the workers' µs for a request, from one profile of each build at `mix@1400`, with zones 1 ms apart, on seven cores whose neighbours were busy. The proxies took 69 and 72.

| | 7a2a2621 | 2c7c330c |
|---|---|---|
| Running a lent transaction's statements a second time | | 10 |
| Opening it at the borrower, and the loan's messages | | 7 |
| Applying the log to standbys' copies, and fetching their pages | | 7 |
| Peers' sockets and TLS, which now carry each lent `BEGIN` and `COMMIT` (estimated) | | 5 |
| Everything else | 145 | 180 |
| Context switches, and moves of a thread to another core | 1.15 and 0.34 | 1.86 and 0.67 |

No function stands out in the last 35 µs. Code that hadn't changed took a fifth to a half longer, which we put down to twice as many moves between cores. Clock stamps and read leases are under 1 µs.

## The counts, and the floor

Counts are for each request, of all workers and then of all proxies. The floor is for requests that each travel alone, from any zone through a proxy. A count is below it where requests share packets.

| | A read, at 12,000 a second | A one-request commit, at 1,500 | A transaction's request, at 5,600 | The mix, at 14,000 |
|---|---|---|---|---|
| Sends | 1.5 + 2.7 | 3.5 + 2.6 | 1.5 + 2.0 | 1.2 + 1.9 |
| Their floor | 2 + 3 | 3 + 2 | 1.6 + 2 | |
| Fsyncs | 0 | 1.6 | 0.23 | 0.12 |
| Their floor | 0 | 2 | 0.25 | 0.17 |
| Context switches | 1.0 + 1.3 | 10 + 2.8 | 2.5 + 1.8 | 1.5 + 0.7 |
| All system calls | 5.1 + 7.2 | 45 + 21 | 12 + 8.1 | 6.4 + 4.9 |
| Messages between workers, and their packets | 0 | 4.1 in 2.0 | 1.0 in 0.6 | 0.6 in 0.3 |
| Allocations | 4 + 5 | 23 + 10 | 32 + 5 | 16 + 5 |

A send costs 12 to 15 µs with its receiver's waking, and an fsync about 130. So the mix has about 100 µs in the kernel, which only waiting could reduce. The path's own code has about 55, in no function more than 1.5.
The calls beyond the floor are cheap ones: a quiet loop's two sets of epoll and its watchdog, and a peer's [kept byte](packets.md).

## What each change gains

A scratch build set each switch at random every 125 ms, [as before](request-path.md#how-we-compared). The figures are µs for a request, of about 270, with a standard error of 1.

| Change | Workers | Proxies | |
|---|---|---|---|
| A loop with several runners sets its watchdog every 4 ms, and not every 1 | −1.7 | 0 | Kept |
| No watchdog at all | −3 | −1.4 | It is a safeguard. At 250 commits a second it costs each 11 µs, of 620 in all |
| A question to a near standby waits for a packet to share, until its answer comes | −1 | −1.7 | Reads' p99 rose by 0.2 ms |
| No kept byte | −2.9 | −0.6 | On a real network the bare acknowledgements cost more |
| The second runner sleeps outside the epoll set | −0.9 | −0.3 | |
| Waiting for epoll with no timeout | −3.4, then 0 | 0 | |
| A runner yields every 9 ms; no timer for the spare | +1.4; −0.3 | 0 | |
| Rounds of at least 40 µs, or 300 | +0.2; +1.2 | 0 | No shorter p99 |
| Help after 0.2 ms; waking after 50 µs | +0.5; −0.4 | 0 | Likewise |
| A second runner from 0.4 of a core | +3.9 | +9.1 | Reads' p99 fell by 0.4 ms, of 6.6 |
| A loop counts as busy at a quarter of the load, at 250 commits a second | −17 | +11 | Of 620 |

## Waits for mutexes

| Where | What we did |
|---|---|
| With 12,000 replicas, each tick held the replicator's mutex for 0.8 ms, 40 times a second. The benchmarks' 1,000 tenants hid that | The routine review is done between ticks, 32 replicas at a time. Postings' p99 fell from 6.8 to 5.8 ms, for about 3% more CPU at 2,000 a second. A review after a failure is as it was |
| A read asked the replicator for its earliest version, a third of that mutex's waits on 16 cores | It asks only while a commit is under way. The last version will always do, so the shortcut can't be wrong |
| A connection had two tasks for reading, and one runner waited for the other | It has one |
| Each request that had to queue resized three gates | One does, and the others go on |
| A Go client's callers took one connection's mutex six times a request | Distances need none, questions have their own, and nobody is woken under either |

We didn't time the last four apart. The start of a round still holds the mutex for 0.7 ms twice a second at that size, and the status for 0.6 ms at a time.

## Wrong guesses

- That allocations were worth cutting. The proxy has five small ones for a request, and the collector under 1%.
- That the second runner's waits for packets were the added cost. Taking it out of the set saved nothing.
- That a profile of a process shows what its sleeps cost. `perf` then sets a timer at each wake, which doubled that row. Sample the cores instead.

## Longer rounds when far behind

On [separate machines](gains-on-separate-machines.md), a saturated worker made 2,500 to 3,100 writes a second to its peers, where 0.5.0's made 1,500 to 2,200. Each link gets too few messages to share a round of 1 ms.
The commit "Let rounds grow to 4 ms while the loop is far behind" tried an eighth of the wait, from 8 ms on. With six full workers on one machine it made 1% fewer commits, with an error of 2, and a transaction's median rose from 152 to 167 ms.
So we took it back, though a real network may differ. The manual's figures were measured with it, which can affect only those that are flat out.
