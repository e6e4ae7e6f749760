# One order of importance

When 50,000 idle tenants woke at once, the p99 of those that were already open went from 2 ms to 15 s. Wakes passed every gate uncounted, and
fairness favoured whoever had had least, which is always the newcomer.

All work now has one of four ranks, and queues at one kind of gate. [The manual](../docs/internals/admission.md#one-order-of-importance) has the rule.
Open tenants now wait tens of milliseconds in a storm, and not seconds. **The target of twice their calm p99 is missed.** Wakes have since [become cheaper](wakes.md), and their gate wider.

Two rigs gave the figures, each from one run on a shared host. The calm p99 alone ranged from 4 to 15 ms, so only large differences mean anything.

- **The benchmark:** `paddock bench wakes --cores 8 --tenants 3000`, which wakes 400 a second in bursts. *The flood* is `--tenants 6000 --rate 15000`.
- **The fleet:** 12 workers in three zones, one proxy and the generator, all on 12 cores. 1,200 tenants work while 8,000 callers wake the others. *Swamped* means that the stores also run for only 10 ms in each 100, and a worker is killed.

## Why the others waited

| Suspect | Evidence, before the change | Verdict |
|---|---|---|
| The log's fsyncs, or the file system | With all data in memory, the others' p99 was 122 ms, against 101 to 141. A flush took 0.1 to 0.3 ms | Not the first cause |
| Locks | In 4 s of a worker's trace, goroutines waited 1.2 s for mutexes, and 22 s for a thread | Minor |
| The stores | An open tenant's commit doesn't call them | Only through the cores that they share |
| **The cores** | A burst took 85 to 90% of them. A worker's threads waited 866 ms a second for one, against 23. A runnable goroutine's p99 went from 0.5 to 15.5 ms, and a commit has six such hops | The first cause |
| **The receiving gate** | A tenant's route outlives its sleep, so its request looked like any other, and kept a place while it waited. Open tenants queued behind thousands of newcomers, and were shed | The cause of the seconds |
| Going back to sleep | A sleep was overdue after 2 s like a checkpoint, so 32 ran at once whatever clients felt | A second storm |

The old line gave wakes a turn whenever a thread was idle. But a wake's work goes on elsewhere, at the standbys and the stores, and its migration ran outside the line.

## The design

One type replaces the request gate, the background lanes, the stores' semaphores, the semaphore for opening, and the line that signalled itself through the network poller.

| Option | Verdict |
|---|---|
| One queue for a worker, with strict priority | Rejected on paper. Open tenants hardly ever queue at a gate: they are slowed behind it, by work that has already gone in |
| A fixed rate of wakes | Rejected on paper. It is wrong for every other machine and migration |
| Threads of a lower priority | Rejected on paper. A preempted thread keeps Go's locks, and it can't cover standbys or stores |
| **A gate for each kind, which halves when a higher rank is kept waiting. Ranks order the queue where kinds share a gate** | Chosen |

**An open gate takes no lock.** The old one kept a count for each 4 ms, so that slow requests could stop counting. The new one keeps two generations in one word, and reads the clock only once it is half full.

**A wake counts for 25 to 50 ms,** so its gate bounds a rate, which is the same on S3 as on near stores.

**The receiving worker guesses.** It can't know that a tenant is cold, so it goes by whether it has lately seen an answer for it. A wrong guess only picks the other gate.

## What each change gained

| The benchmark | Others' p99, ms | First answers' p99, ms | Wakes a second |
|---|---|---|---|
| Before | 46, 48 | 182, 164 | 493, 496 |
| **A gate for wakes, of at least 1/2 for each core** | 26, 27 | 1,163, 868 | 429, 443 |
| Strain from 0.5 ms over the usual, not 2 | 25 | 1,294 | 410 |
| And at least 1/4 | 16 | 3,703 | 304 |
| On 14 cores: before, and with the gate | 11, and 17 | 47, and 135 | 499, and 497 |
| The flood, before: each second but the first | 93 to 459 | 4,162 | 1,282 |
| The flood, with the gate | 17 to 34 | Half get 429 after 5.3 s | 490, 495 |

While the flood's tenants went back to sleep, the others' p99 was 80 ms before, and 17 and 18 with a gate for sleeps.

**This is a real trade.** On a 2-thread worker, even one wake at a time triples the others' p99, so the gate sits at its least. And single wakes share no packet or fsync: the flood's
cost about twice as much each. Where cores are plenty, the gate gained nothing. Only a cheaper wake can meet both targets. Its migration was a sixth of the nodes' CPU in a burst, and maps and unmaps SQLite's memory.

| The fleet, swamped | Open tenants that waited over 1 s | Longest, s | Their errors |
|---|---|---|---|
| 0.3.0, on 8 cores | 95% | 11.6 | 27 |
| Gates for wakes and failovers | 100% | 15.2 | 269 |
| Sleeping tenants stay out of the receiving gate | 5.2% | 10.9 | 2 |
| The heads of tenants that slept here are read last | 5.2% | 13.5 | 4 |
| The gate narrows from 32 wakes under way for each core, not 256 in all | 5.9% | 8.0 | 2 |
| Those reads have a gate of their own, and keep their place | 1.8% | 1.7 | 0 |

Not swamped, that fleet woke 25,000 tenants at 1,720 a second. After the first 1.5 s, no open tenant waited over 78 ms.

Those runs refused a wake after 5 s. `paddock bench stampede --fault cold` then had 1,414 of its 8,000 refused, and stock clients don't retry. So a wake may now wait for 7.5 s. In the next run all were served within 3.5 s, so that owed nothing to the longer wait: the run, or other changes meanwhile, made the difference. The swamped fleet again had no error, and no open tenant waited over 1.9 s.

The gate for failovers was sized with `paddock bench stampede --cores 8 --large-mb 20 --tenants 5000`. The request's path changed between these runs too.

| Its least and usual size, for each core | Longest wait, ms | Others' p99, ms |
|---|---|---|
| The old line | 1,103, 1,110 | 38, 26 |
| 2 and 4 | 2,427 | 38 |
| 8 and 16 | 1,681, 1,976 | 32, 25 |
| 12 and 16 | 797 | 36 |
| **16 and 32** | 771, 580 | 188, 27 |
| After a pause: the old line, and 16 and 32 | 1,871, and 1,419 | 233, and 68 |

At ten times the peak on capped links, with a worker killed, goodput went from 74 and 75% to 82, 83 and 86%. No wait was over 5.4 s, and [no light tenant was refused](bugs/overload-harms-light-tenants.md).

## Wrong guesses

- That a gate for wakes would be enough. By itself it made the fleet worse, since requests then waited longer while they held their places at the receiving gate.
- That a tenant of which a worker knows nothing is cold. After a failover its home knows nothing of it either, and it waited among the wakes.
- That the migration ran on a thread that gives way, and so held up others. Only index builds do.

## The changed tests

An independent reviewer (a model) checked them. `TestACrowdInLineLetsOthersPass` went with the line's yielding to the poller, which ranks replace. `TestHigherRanksGoFirstAndEachKeepsAShare` and `TestWakesThatWaitHoldUpNoOtherTenant` now test who goes first.
The ported tests of gates keep their assertions. `narrowGate`'s span had been halved, since work now counts for one to two spans. That made it easier for light tenants to get in, so their test now runs with both spans.

## Left

The first three have since [been traced](storms.md).

- **A storm's first second.** When 8,000 callers connect at once, open tenants wait up to 1.1 s in the fleet, or 0.7 s with a proxy of their own. That makes their p99 over the whole storm 320 to 800 ms. In the flood their p99 is 280 ms, of which 70 to 180 are the generator's own. Accepting connections and checking new tokens come before any gate.
- **A proxy that the storm shares with open tenants.** It can't tell them apart, and has 2,048 places for each worker. With three fleets on one machine and one disk, wakes fell to about 300 a second, and half of the open tenants waited over 1 s. We take those places for the cause, and didn't trace it. One or two requests of the swamped fleets failed.
- **Ten times the peak with the cores full** wasn't measured. The generator fell behind at five times, with both builds, and goodput was 33 and 43% now, against 40 and 33 before.
- **It is no less code.** Packages `pace` and `admit` with the gates of stores and tenants have about 2,600 lines, against 2,350, and about 100 went elsewhere. The line that paces searches for a silent writer's successor remains, as do the
  protocol's own schedule of takeovers, a tenant's write turn, the slots for long statements, and the pools of bytes.
