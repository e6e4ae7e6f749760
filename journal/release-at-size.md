# Release 0.6.0 on separate machines

## A real loss of power

**The question,** written before the run: when every machine loses its power, and with it whatever wasn't fsynced, is anything lost from encrypted tenants whose turns are being lent?
One machine can't tell, since a killed process keeps its page cache.

**Nothing was lost.** The build was of 0a119955's code. Six machines of three cores had a worker each, and three of them a store and a coordinator, with the default settings but `--idle-after 5s`. We set the three zones 8 ms apart, so that loans paid.
Two more machines, in two of the zones, each recorded 30 tenants for 330 s:

```sh
paddock verify --url URL --token TOKEN --faults external --kms file:///KEY --duration 330s --tenants 30 --rate 500 --large-mb 2   # one of them with --proxy
```

All six lost their power five times, once only 7 s into the recovery from the last. One machine lost it once alone, and one zone once. Before each restart we deleted the proofs in memory, as a real cut would.
Both records kept every promise that was judged, in 154,547 and 145,919 operations. The workers lent over 800 turns in the first 35 s, and 929 in the 40 s before the last cut. The longest outage was 9.2 s, of which the machines were off for 4, and nobody had to step in.
No machine stayed off in this run.

## A tenth of the target, with faults

**The questions,** written before the run. The balancer now goes by a worker's queue. Does this build then serve 15,000 commits a second on twelve starved workers as well as 0.5.0, which [it didn't before](gains-on-separate-machines.md#the-third-run)?
And what do tenants see there during an upgrade from 0.5.0, when one worker limps, and when a zone goes silent? On one machine, all workers share the cores and the disk, so no worker is full or slow by itself.

**A calm fleet now does better than 0.5.0. One that loses a zone does worse.** All books were right in every run.

Twelve workers and twelve generators had 8 cores each, and nine stores 4. There were 40,000 tenants, and each generator ran its proxies. A round trip took about 2 ms between any two machines, so loans could gain nothing.
Other guests took 0 to 48% of a worker's time, and not the same one's from minute to minute. A bare program with a commit's messages and fsyncs had a median of 6 to 12 ms, and a p99 of 56 to 86, at 1,200 commits a second.

```sh
paddock bench fleet app --cluster fleet --shard I/12 --tenants 40000 --large-mb 20 --commits RATE --start T --duration D --ramp 15s --out I.json.gz
```

### Calm

Each build ran once at 15,000 commits a second, on fresh tenants, and 40 s were measured.

| p50 and p99, in ms | 7a2a2621 | b2a2c1a7 |
|---|---|---|
| A read | 7.3 and 1,065 | 6.7 and 344 |
| A one-request commit | 15 and 958 | 13 and 467 |
| An ORM's transaction | 63 and 2,589 | 54 and 2,195 |
| Failed, of 4.8 million | 6,736 | 230 |
| CPU for a request, in µs | 210 | 242 |
| Workers' time that was stolen | 14% | 15% |

At 9,000 a second, the p99s of four calm stretches of 25 s differed more than the builds did. A read's was 75 ms on 0.5.0, and 30, 86 and 950 on this release. The best stretch had 30, 54 and 197 ms for the three kinds.
With such tails at a tenth of the target, we didn't run the whole.

### A silent zone

One zone's workers, stores and coordinator were cut off for 35 s, at 9,000 commits a second. The figures are for the 80 s from the cut, which had 5.8 million requests.

| Build | Of the other eight workers, out for being slow | Failed | Longest read, s | Longest transaction, s | Back to normal after, s |
|---|---|---|---|---|---|
| 7a2a2621 | 0 | 172 | 5.7 | 9.6 | 10 |
| b2a2c1a7, just after the two faults below | Not recorded | 346,463 | 15 | 45 | 55 |
| ad2415cd | 2 | 94,602 | 6.8 | 15 | 30 |
| The same with [paced handovers](zone-restarts.md) | 1 | 33,952 | 7.0 | 14 | 30 |

We have the workers' counters for the third row.

- **The room for a zone's loss had been spent on evictions.** A worker goes out if the others can spare it, and that test leaves nothing for a zone. So six workers had 1,500 commits a second each, where 1,250 is about their limit.
  One of the two that were out had become well, and its machine stayed over 75% idle for 15 s while three others had queues of seconds. It was even told to hand tenants over in that time, which we didn't trace.
- **Refusals began 5 to 15 s after the cut,** in both later runs, and in the one with counters they ended with the repairs. This release puts repairs off for 10 s, so that they don't delay the failovers. Here that seems only to have moved them into the backlog. We didn't try it without.
- **A request costs 15% more CPU,** and the full workers were also at their limit of memory, and spilled pages.

We had guessed that the first bad run only suffered from the faults before it. A fresh cluster was better, but far from 0.5.0. That release ran only once, and with all its workers, so part of the difference may be luck.

We changed nothing for this. The verdicts' rules had made a noisy fleet worse twice before, and one more run couldn't have shown a new rule to be safe. We would try these next: evict a worker that doesn't crawl only if the rest could still lose a zone, and call it back at once when they queue.

### One limping worker

These were in one run of b2a2c1a7 at 9,000 a second, for 30 s each. The calm p99 of all requests was about 60 ms.

| One worker of twelve | Failed | Longest read, s | Longest transaction, s | The others' p99, ms |
|---|---|---|---|---|
| Runs for 10 ms in every 710 | 31 | 2.4 | 9.7 | 557 |
| Has a disk of 30 operations a second | 1,408 | 8.5 | 11 | 1,688 |

Most of the second row's failures came 25 s into it, when the worker that had stalled before was the slowest writer. We didn't trace them.

### An upgrade

Each zone stopped as soon as `node can-stop` allowed it, at 6,000 commits a second. [Its own entry](zone-restarts.md) has the causes and what we changed.

| | Failed | Longest read, s | Longest transaction, s | Took, s |
|---|---|---|---|---|
| From 7a2a2621 to b2a2c1a7, with the old proxies. The load ended before the third zone | 833,550 of 6.8 million | 15 | 22 | 160 |
| From b2a2c1a7 to itself | 8,835 of 7.8 million | 6.2 | 10 | About 110 |
| With paced handovers: the first two zones | 25 | 2.8 | 3.8 | 63 |
| The third zone, whose heirs included a very starved worker | 42,400 | 11 | 17 | 53 |

### An upgrade as the manual advises

**The question,** written before the run: does a roll from 0.5.0 go well if each zone's workers start together, slow ones are drained, and the fleet is even before each stop? On one machine, no worker is back long before the others.

**It goes far better, though not well.** In one run to 49021a26, on another set of such machines with 3 to 22% stolen, 9,509 of 16.9 million requests failed, which is 0.06% against 12%. The longest read took 6.4 s and the longest transaction 10 s. With the waits for an even fleet it took five minutes, and the books were right.
The three stops themselves cost 9, 0 and 29 failures. About 6,300 came around the time when a third worker turned slow, and was drained. Another 3,005 came just after `upgrade finish`, when six workers had nearly all the tenants. The same worker was the slowest both times, and we didn't trace either.

## The next bottleneck

It is what a worker does when it suddenly gets half as many tenants again: it opens them cold, compiles their statements and repairs all its leases, on cores that already serve more requests.
Nothing tells the failovers, the repairs and the verdicts how much room the survivors have.

## Our mistakes

- We started a cluster again from a plan that had been founded, which rightly refused, and lost five minutes.
- The new generator can't use the tenants that 0.5.0's made, so the calm pair needed two clusters in turn.
