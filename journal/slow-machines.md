# Slow machines

## The problem

On ten machines, one with 20 ms more delay, a capped disk or half its CPU took everyone's p99 from about 15 ms to 25 to 50, and kept its full
share of tenants for as long as it limped. A bare program with the same messages did no better, so tuning couldn't help. Nine detectors
each decided whether a peer was there, and none knew "slow".

## What to measure

| Option | |
|---|---|
| Each worker's commit latency | It is what users feel, but says nothing of the cause. A worker with heavy tenants or a slow standby looks slow, and an emptied one has nothing to show. Not built |
| Probes from a central judge | 300 workers a second from one process, whose own link would colour every figure. Not built |
| **Each node's waits for a core, an fsync and a round trip** | Chosen. A commit is little else, and each names a cause |

The core is a timer's lateness, which counts steal, quotas and neighbours alike. Round trips come from pings that ride in packets which go anyway,
and whose echoes say how long they were kept, as TCP's timestamps do. So they cost no packet. Each figure is a root mean square: with 3% of samples at
100 ms, a mean rises by 3 ms and this by 17.

Loss is counted apart, from the kernel's retransmissions. At 3% a busy connection recovers so fast that round trips only went from 2 to 4 ms, while the count read 2.6%.
Later, with fewer bare acknowledgements, healthy links resent 0.6% of their packets needlessly, and 3% took 9 s to notice. Packets that the far end
says it got twice no longer count.

## Who decides

This is how it was until [a worker's partners came to judge it](sick-workers.md). That also changed the trials, and how room is measured.

A node judges itself, against what its peers' packets tell it, and announces the verdict. Every node works out from the announcements who is out,
the earliest first and a third at most. A list in the cluster record would make that cap exact, but needs cleaning up after the dead. A wrong count costs only time.

## What counts as slow

The first rule was any one wait at three times the peers' median, unless the typical worker used 60% of its cores. [It fed an overload](fleet.md#eviction-fed-an-overload).
Near saturation a machine that is a tenth dearer waits many times as long, so a busy fleet always has a tail, and no factor alone is safe. And with ten workers to a machine,
or a network that costs CPU, no process ever uses 60%.

We logged every node's vitals each second, and replayed rules on them. One log is of 60 workers on ten machines, whose load rose until they were 85% busy. The other is of ten workers under faults.

| Rule | Out, of the 60 | Half the CPU taken is noticed after |
|---|---|---|
| One wait against the median, and the process's CPU | 18 | Not replayed |
| One wait against the upper quartile plus a whole commit, and room on the others' machines | 0 | 21 s, with p99 doubled meanwhile |
| **The sum of the three waits against twice the upper quartile's, and that room** | 0 | 5 s |

We had guessed that each wait should be judged by itself, since each names a cause. But a machine that loses its CPU has all three a little longer: 5, 4 and 8 ms against 0.6, 1.2 and 2.8.
The sum also takes out machines whose hosts steal a fifth of their time, which is the same fault and doubled p99 too.

There are three guards. A seeded model of 3 to 1,000 workers on unequal machines, whose waits grow as a queue's do, fails without any one of them:

| Without | Of 46 fleets |
|---|---|
| The upper quartile, in place of the median | 8 healthy ones evict |
| Room: the busier quarter of the others must stay under 80% with this domain's work | 6 overloaded ones |
| The excuse of a full machine whose worker uses a fifth more CPU than its peers | 1 overloaded one |

Room is read from the whole machine's counters. We had rejected that, because in a container they are the host's. But a full host has no room either. A cluster on the loopback
address ignores them, since moving its tenants adds no load to the machine, and goes by its processes' CPU and queues.

Evidence adds up as in a cumulative sum, in place of four windows in five. So a gross fault is still caught in four seconds, and a marginal one must last.

## Coming back

An emptied worker looks well: a disk capped at 300 operations does 40 fsyncs a second in 1 ms each, and 130 in 28.

| Option | |
|---|---|
| Keep as busy as the peers, all the time | Built first. It spun beside nine working neighbours, and every worker that was out probed the same four, 100 times a second each |
| Real tenants on probation | Not built. Each try would hurt their p99 while the fault lasts, and rarer tries would miss the two minutes |
| **A trial of one second in eleven** | Chosen. It goes on only while it fails, for three at most, and there is none while the worker is slow even at rest. It spins only if the cores were suspect. A worker that is out uses 0.05 of a core between trials, and 0.25 in one |

Probation was 40 s, and 70 the second time. A machine whose spells were further apart went out three times in five minutes. Doubling takes several more evictions to outgrow
the gap. So the second probation is three times as long as the machine last stayed well: any period up to ten minutes costs two evictions in all, and random spells five an hour at most.
The price is that two unrelated faults within ten minutes keep a worker out for up to half an hour.

The refill had two holes, which a test of the planner at more sizes and one small run found. With 2,000 tenants a worker, one order of 100 a round was too slow. With 30, no other worker had the eight to spare that an
order needed, and the share never came back. A worker under 70% of its share now takes from all who have any too many.

## What the first runs showed

- Two of ten fresh machines went out before any fault. We took that for a bug. Their hosts had stolen 18 and 23 s of their first 100, against 0.3 to 6 for the others.
- They blamed their disks. A stolen core shows most in an fsync, which waits for it several times. So the reason now lists every symptom.
- With a margin of 2 ms, machines whose hosts were a little busy went out too. It is 3 ms. One on the edge came back and went out again four seconds later, so a worker
  that is out must now be well by a margin.
- Stores beside overloaded workers blamed their own links. A link now doesn't count if its far end says that it is short of CPU.
- The median link missed rare losses in one run of three, since under half of the links lose a packet in a given second. It is now the slowest failure domain but for a quarter.
- With 400 ms of delay the tenants were gone after 7 s, but the Go client sent to the old writer for 13 s, since it learned of each move from an answer that
  was stuck in the queue. It now asks `/readyz` of a worker that is slow or has lost a tenant, and leaves it for all tenants at once.
- Stock clients still had a p99 of 413 ms for 25 s, though no request reached the slow worker from the balancer. Every other worker had its own stale route for each of its tenants, and paid one
  crossing to correct it. A worker now asks a standby first if its route names a slow writer.
- 128 moves begun at once on a machine with half its CPU held some writes for 700 ms. They now start 10 ms apart.
- A test of the spare showed that a slow first standby was still hurried: it came first in the loop, before the other had been sent the record.
- A test of a machine that limps once a minute showed it coming back every ten, when its longer probation lapsed.

## Each run on separate machines

p99 in ms from 10 s after each fault began. The machines were shared, and in most runs a host's other guests made one or two of them slow as well.

| Build | Clients | Healthy | 20 ms | 400 ms | Disk | CPU | Loss |
|---|---|---|---|---|---|---|---|
| 0.1.0 | Go | 17.9 | 52 | 15,200 | 37 | 25 | 20 |
| Eviction alone | Go | 17.2 | 16.3 | 18.4 | 14.3 | 14.1 | 16.6 |
| | Any worker | 17.9 | 23.3 | Out already | 23.8 | 21.3 | 21.3 |
| And clients that ask `/readyz` | Go | 19.5 | 17.2 | 30.5 | 15.5 | 33.8 | 15.7 |
| | Any worker | 24.3 | 26.9 | 414 | 18.2 | 66.6 | 20.0 |
| And a standby first, and spread moves | Go | 17.4 | 17.7 | 20.7 | 25.9 | 17.7 | 19.2 |
| | Any worker | 21.8 | 21.5 | 28.2 | 31.0 | 21.5 | 23.6 |

Asking `/readyz` halved the longest wait at 400 ms, from 31 s to 12, but the generator also sent half as much that way, so its own gain isn't known.
The spare's measured delay wasn't timed by itself.

## Why three of those cells missed

- **Any worker, at 400 ms.** One request in 200 still crossed the slow link for as long as the fault lasted. A route learned from a move or a cold open names no standby, so there was
  nobody to ask first. A home is now asked instead. The longest wait after the first 10 s fell from 820 ms to under 50.
- **The handover itself.** Each move began with a checkpoint, which took a whole core of the slow machine, and 128 at a time needed two rounds of 2 s. A slow worker now leaves up to 2 MB of
  log to its heir, and moves 512 at a time. These two weren't timed apart.
- **The capped disk** never missed again, in three runs, the first of them before any of this. The likely cause was the other machines' noise.

The later runs found three more things:

- A client's own throttle refused 352 calls that had queued behind the slow link, a second before that worker went out. Calls that queue for a worker which sheds nothing now follow their tenants.
- Links whose far end says that it is slow were left out. When all machines got 20 ms at once, the last to notice blamed all the others for good, and a store was listed as slow. Half the links at most are now left out.
- Connections stalled for 3 s during refills. That was [the byte left in a socket](packets.md). One more stall came after its fix, in a burst of moves on full machines, and wasn't traced.

## With no fault

The separate machines were never all healthy for long: about every ten minutes one's commits waited three times as long as the others', and it went out. Where we measured, its host was stealing a fifth of its time.
So the half hour was run on one machine. A worker on a machine that stayed marginal was kept out for ten minutes, where it would have come and gone before.

[The table of health](health.md) holds these measurements. [past-runs.md](past-runs.md#slow-machines) has the figures.
