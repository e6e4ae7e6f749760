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
