# Do the gains hold on separate machines?

**The question,** written before the run: with the same machines, at a tenth of the target, what have [equal runners](all-cores.md) and loans changed beside release 0.5.0? Where does a request's time go now, and what does a bare program with the same messages take there?
One machine can't tell, since its zones are a relay that shares the cores, and its workers share one disk.

## The first run

Twelve workers and twelve generators had 8 cores each, and six stores 4. There were 40,000 tenants, just woken, and 6,000 commits a second, each with seven reads. Each build ran once, and 30 s were measured.
A round trip took about 2 ms between any two machines, so zones made no difference, and loans could gain nothing. Other guests took 11% of the workers' time in both runs: from 1% to 33% of each one's, and not the same ones' from minute to minute.
A bare program with a commit's messages and fsyncs had a median of 7 to 10 ms there, and a p99 of 52 to 63, at 1,200 commits a second.

| | 7a2a2621 | dbb8216a |
|---|---|---|
| A read's p50 and p99, in ms | 4.8 and 28 | 6.9 and 143 |
| A one-request commit's | 9.6 and 45 | 13.7 and 184 |
| An ORM transaction's | 39 and 170 | 51 and 664 |
| The longest wait | 0.7 s | 5.3 s |
| Transactions that failed | 0 | 241, with the ramp's |
| CPU for a request, in µs | 318 | 430 |

**The gains didn't hold.** The workers' counters, some minutes later, showed two causes:

- **Peers' verdicts churned a fleet that was only noisy.** Four of the twelve workers had been called slow and emptied. There had been 15,700 moves off slow workers, 14,600 by the balancer, and 43,000 changes of standby.
- **Standbys' copies thrashed.** The workers had fetched 16 GB, and dropped 16,300 copies for lack of memory. Three of four offers of a loan still found no copy.

We had guessed that equal runners would shorten the queues, and had tested verdicts only with a few sick workers among healthy ones.

Two mistakes of ours cost the rest of this run. The second group of stores was never added, so the first filled its disks, and the runs at 15,000 didn't start. And the workers' logs were too large to fetch, which we saw only after giving the machines back.

## The second run

**The question,** written before it: now that verdicts allow for a noisy fleet, and standbys copy only what they will use, is this build at least as good as 7a2a2621 on such machines, at 6,000 and at 15,000? Where does its time go? And what do tenants see there when a zone goes silent?

The build was cdfd8aea, with [the probe](../results/phases.patch). There were nine stores, and each build ran once at each rate. The bare program had a median of 9 to 11 ms, and a p99 of 36 to 45.

| p50 and p99, in ms | 7a2a2621 at 6,000 | cdfd8aea at 6,000 | 7a2a2621 at 15,000 | cdfd8aea at 15,000 |
|---|---|---|---|---|
| A read | 11.4 and 154 | 8.0 and 75 | 16 and 893 | 13 and 3,965 |
| A one-request commit | 23 and 274 | 16 and 122 | 36 and 655 | 27 and 3,932 |
| An ORM's transaction | 93 and 983 | 62 and 451 | 147 and 5,898 | 113 and 4,981 |
| Failed, of 1.4 and 3.6 million | 0 | 0 | 10,892 | 122,118 |
| CPU for a request, in µs | 398 | 469 | 266 | 349 |
| Workers' time: computing, in the kernel, idle, stolen | 15, 18, 50, 17% | 17, 22, 40, 21% | 28, 20, 40, 13% | 32, 25, 26, 18% |
| Generators' time that was stolen | 29% | 21% | 22% | 14% |

The stolen time differs too much between runs for the gain at 6,000 to count as proved. The loss at 15,000 has a plain cause, though.

| cdfd8aea at 6,000, from the proxy, in ms | In all | Outside | Queue | SQL | Proof |
|---|---|---|---|---|---|
| A read, typical | 6.8 | 5.9 | 0.6 | 0.15 | 0.1 |
| Its slowest hundredth | 126 | 56 | 62 | 0.4 | 7 |
| A one-request commit, typical | 14.7 | 5.8 | 0.5 | 0.4 | 8.0 |
| Its slowest hundredth | 177 | 43 | 97 | 2.3 | 35 |
| A transaction's middle statement, typical | 5.6 | 5.0 | 0.5 | 0.1 | 0 |
| Its slowest hundredth | 91 | 51 | 38 | 0.3 | 1 |

The phases are [as before](where-the-time-goes.md#method). A typical commit takes 1.6 times the bare program's, and nearly all of it is trips and fsyncs on starved machines.

- **The last were last because one machine was starved.** It lost 43% of its time, and had 80% of the slowest reads. At 15,000 two such machines were full, while the others were a quarter idle. They kept their tenants, where 7a2a2621 had emptied its own. So the cure for the churn had gone too far.
- **We no longer batched under load.** For the same requests, the workers made 2.3 times as many writes to their peers, and twice the fsyncs. Each packet is dear on these machines.
- **Noise passed for zones.** In 25 s, proxies made 32,000 offers of loans that could gain nothing, and four fifths of the 9,100 loans were recalled.

**A silent zone,** at 4,000 commits a second: the longest wait was 3.3 s, nothing was refused, and 40 open transactions had to be run again. After 3 s the p99 was within twice the calm one. When the zone returned, the longest wait was 3.7 s. All books were right in every run.

## The third run

**The question,** written before it: the balancer now counts stolen time as used, standbys offer no loans while they are overloaded, and rounds grow when work queues. Is the build now as good as 7a2a2621 at 15,000 commits a second?

**It isn't.** Each build ran once, on fresh tenants, with 16 to 19% of the workers' time stolen. The bare program had a median of 6 to 9 ms, and a p99 of 33 to 38, for eleven of its twelve callers.
The rounds that grow to 4 ms had been taken back by then, since they gained nothing on one machine, so we ran with and without them.

| p50 and p99 in ms, at 15,000 | 7a2a2621 | 40691de9 | With longer rounds |
|---|---|---|---|
| A read | 17 and 1,065 | 14 and 3,572 | 16 and 3,768 |
| A one-request commit | 38 and 942 | 28 and 3,703 | 29 and 3,834 |
| An ORM's transaction | 154 and 6,357 | 119 and 5,964 | 127 and 5,898 |
| Failed, of 3.6 million | 14,952 | 100,513 | 55,210 |
| CPU for a request, in µs | 258 | 321 | 324 |
| Writes to peers in 25 s | 0.42 million | 1.04 million | 1.07 million |

Offers of loans fell to a quarter. Longer rounds saved no packets, so they stay out. Neither build serves this rate well on these machines.

## What stands in the way

**One full worker had 99% of the workers' refusals, and the balancer didn't relieve it.** It had the most requests of those that were starved. Its process used 49% of its cores, and 28% were stolen, which is just under the 80% at which the balancer sheds.
But the machine was only 11% idle, since the kernel's work for the tunnels isn't the process's. Its jobs waited for 124,000 s in 25 s, where the next worker's waited for 3,500. Meanwhile another worker stood empty, since it had been called slow.

So the balancer should go by the queue itself, or by the machine's idle time, and not by a sum of causes. And a request costs a quarter more CPU than in 7a2a2621, so a worker is full that much sooner.
All of the target wasn't run, since a tenth doesn't yet go well on the machines that we can borrow.
The balancer now goes by the queue, and [the next run](release-at-size.md#calm) was better than 7a2a2621's.
