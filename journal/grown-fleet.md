# The grown fleet, on real machines

The aim is 150,000 commits a second of [an application's traffic](app-baseline.md), on 400,000 active tenants in three zones that are 1 ms apart. One machine of 32 cores carries about a twentieth of that, with its generator.

## The questions

These were written down before the runs.

1. **Do CPU for a request and p99 stay level up to a tenth of that load?** On one machine each proxy talks to three workers, so requests share packets. With 30 workers they share almost none, and loopback can't show what that costs.
2. **What do tenants see there when a zone goes silent,** and when it returns?
3. **Does forwarding through any worker hold at 1,000 workers?** [Its own entry](fleet-size.md#the-question-for-more-machines) has the recipe.
4. **Does a real loss of power lose nothing, when a machine stays off?** A killed process keeps the kernel's cache, so one machine can't tell whether every acknowledged commit had reached a disk. Six small machines and one for the clients are enough.
5. **What do tenants see at a tenth of the load when idle tenants wake together, and during an upgrade?** And did the mending after the first silent zone help?
6. **Does a silent zone meet its aims once requests are no longer forwarded into it?** The logs of the runs for the fifth question showed that a quarter of the slow requests were. One machine has too few cores for such a fleet at that load.
7. **Were the bad runs for the sixth question the fault of their machines, or of the newer code?** Only the two builds in turn on one set of machines can tell.

## The machines

The first runs are of dca2097f, once each, on 72 virtual machines with 261 cores. Three coordinators had a core each, and nine stores two. Thirty workers and thirty generators had four each, and each generator ran three proxies.
A third of each kind was in each zone. There were 40,000 tenants, and the largest had 20 MB.

The machines' traffic passes through tunnels, which took as much CPU as a worker did. We added no delay, since a round trip already took 1 ms or more, inside a zone too.
At 5,000 commits a second, a TCP handshake from a generator to a worker took a median of 1.8 ms, with a p99 of 13. Some machines lost up to 39% of their time to other guests. **So these machines can't show a p99 of 5 ms.**

```sh
paddock bench fleet app --cluster fleet --shard I/30 --tenants 40000 --large-mb 20 --start T --commits 15000 --duration 60s --ramp 30s --out I.json.gz
```

## A tenth of the load

**It is carried with no error, but misses every aim for p99.** So we didn't go on to the whole load. Every run began with all tenants asleep, and the figures are from the 25 or 30 s after its ramp. All books were correct.

| Commits a second | CPU µs a request | Of which the proxies | Reads, p50 and p99 in ms | One-request commits | ORM transactions |
|---|---|---|---|---|---|
| 5,000, with no token for the proxies | 474 | 145 | 6.4, 26 | 8.1, 35 | 48, 160 |
| 5,000 | 486 | 167 | 4.0, 29 | 7.4, 40 | 29, 150 |
| 15,000 | 270 | 94 | 5.2, 65 | 11, 107 | 43, 430 |

- **CPU is nearly level.** At 15,000 each worker has 500 commits a second. On one machine, three workers with 470 each took 230 µs a request. What decides it is each worker's own load.
- **The proxy's confirmation saves a round trip on a real network too,** for about the same CPU. The first row was an accident: `bench fleet app` didn't pass the plan's token to its proxies.
- Three workers on starved machines handed their tenants to the others by themselves.
- The longest wait at 15,000 was 5.5 s, for a transaction. We didn't trace it.

## A silent zone

One zone's coordinator, three stores and ten workers were cut off for 40 s, at 8,300 commits a second. That was meant to be 10,000, but five generators failed in their set-up. All books were correct. **The aims are missed.**

| | Aim | Measured |
|---|---|---|
| The longest wait | 5 s | 7.2 s for a read, and 9.1 s for a whole transaction |
| p99 after 10 s, where the calm one was about 40 ms | Twice that | 65 to 140 ms, and up to 2.3 s for 6 s while two slow workers handed their tenants over |
| The longest wait after its return | 1 s | 5.1 s |
| Errors | | 3,312 requests were refused as overloaded, and one more had an unknown outcome. 143 transactions were rolled back |

- For the first 4 s the median of *all* requests was 0.3 to 0.5 s. The survivors' cores were about two thirds busy under the load alone, and the failovers filled them. That is [an open bug](bugs/silent-zone-overloads-survivors.md).
- The waits of 5 s after the return were [a bug, since fixed](bugs/late-begin-holds-the-turn.md). Apart from those, the longest was 1.9 s.

Two floods of administration calls also met timeouts of 9 s: 30 generators creating tenants faster than the stores could take them, and putting 40,000 to sleep while the balancer moved them.

## A thousand workers

The same machines then ran 20 workers on each of 50, with ten generators. These sent 15,000 postings and 1,500 reads a second through any worker, with no ramp, to 40,000 tenants and eight hot ones.
That rate had [collapsed an earlier fleet](fleet.md#a-thousand-workers-are-a-million-connections) of this size within 20 s. The recipe's 60,000 wasn't tried, since this didn't pass.

```sh
paddock bench fleet run --cluster fleet --shard I/10 --start T --via keyed --conns 4 --duration 100s --active 40000 --commits 15000 --reads 1500 --hot 8 --out I.json.gz
```

| Seconds | p50, ms | p99, ms | Failed |
|---|---|---|---|
| 0 to 30 | 100 to 590 | 12,000 to 27,000 | 2,665, all of hot tenants |
| 30 to 70 | 27 to 105 | 20,000, falling to 2,100 | 0 |
| 70 to 100 | 19 to 31 | 190 to 720 | 0 |

**It no longer collapses, but a cold mesh takes over a minute to settle.** Answers never stopped, no connection was replaced, and all books were correct. Ordinary tenants waited up to 17 s, and hot ones 45 s.
Every worker must dial a hot tenant's writer within the first seconds, and that had a fifth of a core. The first group of stores was no limit: the fleet issued 4,700 tokens a second, and under the load one of that group's stores used 0.4 cores.

## A loss of power

**Nothing was lost in twelve cuts of a whole cluster.** Six machines of two cores had a worker each, in three zones. A seventh ran `paddock verify --faults external --disposable --tenants 60`, at about 1,000 requests a second.
A cut killed every process without closing its connections, and dropped whatever hadn't been fsynced. A control file that was rewritten with no fsync did come back with its old content.
Each run had four cuts. One came 4 s into the recovery from the last, and after the fourth a machine stayed off.

| Set-up | The machine that stayed off had | Tenants that were served with no operator | After `paddock node remove` |
|---|---|---|---|
| The defaults, at a6324652 | A worker | About 25 of 60. The status named the others | Every promise of safety was kept |
| Six stores and three disks, at a6324652 | A worker, a store and a coordinator | 59 of 60, within 8 s of the restart. The status named the other | The same |
| The same, at 7342846d | The same | 59 of 60, within 3 s | The same |

We didn't trace the one tenant that waited. A tenant that is moving, or has just dropped a late standby, [is on two disks for a while](three-disks.md), and `verify` moves its tenants all the time.

We made two mistakes in a first run, which isn't counted.

- These cuts leave the kernel running, so the [proofs in memory](overlapping-failures.md) survived them, and nobody waited even under the defaults. A real cut would take those too. So in the counted runs we deleted them before each restart.
- It reported "no acknowledged write is lost" as broken 28 times. Those were books that `verify` couldn't read, since [it kept asking the machine that was off](bugs/verify-calls-removed-worker.md).
  The table's second run had that fault too. It read every book, but counted its own calls to the removed worker as two broken promises about answers.

## The second visit

These runs are of 84dccb82, once each, on a new set of the same machines, but with four cores for each store. All books were correct in every run of this and the next section.

**The calm p99s halved, and still miss.** At 15,000 commits a second they were 30, 48 and 211 ms, with medians of 4.1, 8.5 and 34, and no error. A request took 275 µs, of which the proxies had 97.
We can't say how much of the gain is the code's, and how much the other machines'. An ORM's median is already over the aim for its p99, since it is eight round trips on this network. So again we didn't go on to the whole load.
The longest wait was 6.5 s, in the queue of one busy tenant. Its transactions hold the write turn for all their round trips, so **on a slow network the next bottleneck is one tenant's write turn**, and not CPU. Concurrent transactions were off.

**100,000 tenants woke in a minute,** each a migration behind, beside 10,000 commits a second. That is a tenth of the aim's storm, on a tenth of its workers.

```sh
paddock bench fleet wakes --cluster fleet --shard I/30 --tenants 100000 --rate 1667 --after 50s --start T --duration 120s --out I.json.gz
```

| | Aim | Measured |
|---|---|---|
| First answers' p99 | 100 ms | 99 ms, but 143 in the first 10 s. The longest took 261, and none failed |
| Others' p99 for reads, commits and ORM transactions | Twice the calm 43, 72 and 279 ms | 39, 60 and 254 ms |

These wakes came evenly, and the network's noise hides a few milliseconds. [Bursts on one machine](wakes.md) still miss. The run ended before the tenants fell asleep again.

**An upgrade from b26b9e85, a zone at a time, took 65 s and gave no error,** at 10,000 commits a second. It misses the aim of no wait over 1 s. A read waited up to 1.2 s, a commit 1.4 s, and one whole transaction 6.1 s.
The p99 of all requests rose from 50 ms to at most 274. The 20 s before the upgrade had a transaction of 3 s too.

**A thousand workers no longer need to settle.** The same command had no failure, with a p99 of 164 ms in its first 5 s, and of 211 ms for all its commits. The longest wait was 2.0 s, where it had been 45. [Go-betweens](go-betweens.md) are the change.
A commit took 5.0 ms of CPU, so 60,000 a second would need more cores than we had. The run had two groups of stores, since adding the third was refused 26 s after the start: a running store was said not to be. We didn't trace that.

## The silent zone again, on three sets of machines

| Machines | Build | Commits a second | Longest read, s | Longest transaction, s | Refused | Afterwards |
|---|---|---|---|---|---|---|
| The second set | 84dccb82 | 8,300 | 5.2 | 6.2 | 59 | After 10 s the p99 was 96 to 160 ms, against a calm 46. The zone's return gave waits of 2.0 s |
| The same | 84dccb82 | 15,000 | 5.7 | 9.5 | 6,160 | After 11 s it was 94 to 137 ms, against 48. The return gave 3.6 s |
| The third | 11e990df | 8,300 | 9.5 | 17 | 64,190 | **Overloaded before the cut,** and to the end |
| The same | 11e990df | 15,000 | 16 | 22 | 297,535 | The same |
| The fourth | 04b5277f | 8,300 | 7.0 | 15 | 80 | After 10 s it was 154 to 219 ms, against 100 to 168 |
| The same | 84dccb82 | 8,300 | 15 | 15 | 392 | After 10 s it was 123 to 348 ms, against 139 to 158 |

**The aims are still missed.** At the first visit's load the refusals fell from 3,312 to 59, and the longest read from 7.2 s to 5.2. At 15,000 the survivors' cores were over 90% busy, tunnels included, and the failovers had to wait for them.

The third set looked like a regression. About 1,500 requests a second were refused before any fault, and one worker was the slowest writer from start to end. Its status had a complaint even while it was idle.
**We gave those machines back without their logs or their stolen time,** which was a mistake, so we can't say why that worker kept its tenants. It counted towards [the bug of lagging machines](bugs/lagging-machines-stall-tenants.md).

So on a fourth set we ran the newer build and then the older, with a cut of 30 s. Twelve of those machines lost a quarter or more of their time to other guests, and one lost 59%.
Both builds had transactions of 9 to 15 s before the cut, and neither collapsed. The newer refused no read, but the median of all requests in the cut's first 5 s was 620 ms, against 58.
One pair of runs doesn't rule out a regression, but the machines differ far more than the builds do.
