# Overload

[The first gate](admission.md#requests-a-window-that-forgets-slow-ones) kept 256 requests for each core under way, and held on three workers. [A fleet of 1,000](fleet.md#eviction-fed-an-overload)
still collapsed. Each of its workers served 300 commits a second, and a request stopped counting after 250 ms, so 512 places let in 2,000 a second: the gate never closed.
Nor had any benchmark been an open loop. The generator kept 8,192 requests outstanding, so "ten times the peak" had sent 0.8 to 1.1 times.

Two rigs found what follows, with one run for each figure unless it says otherwise:

- **The small fleet:** 40 workers on four virtual machines of 2 cores, three stores of one core, 4,000 tenants, the Go client. It serves 10,000 to 15,000 commits a second, by the minute.
- **The capped cluster:** `paddock bench overload --mbit 4`, whose peak is 1,000 to 1,500 commits a second. It shows in 40 s what a full network does, on one machine.

## The signal

| Option | Verdict |
|---|---|
| The scheduler's delay, or CPU use | Blind to the network, the disks and the standbys' machines |
| A request's whole time, as adaptive limits usually take it | A report or a held request looks like overload |
| The least such time, as CoDel does | A statement inside a transaction needs no round trip, and hides any queue |
| **The median wait for the standby and the disks** | Chosen. It crosses every queue that a commit does, and nothing that is the request's own |

The limit moves by the square root of target over delay, once in each round trip. The first target was 50 ms, which seemed generous. But on a saturated machine the
queue is also the batch: a commit cost 1.3 ms of CPU in a shallow queue, and 0.4 ms in a deep one.

| Small fleet, 16,000 offered. Target, ms | 50 | 100 | 200 | 400 | 800 |
|---|---|---|---|---|---|
| Commits a second, over 10 s | 8,400 | 10,600 | 10,900 to 13,400 | 11,100 to 12,000 | 11,100 |

So it is 150 ms: on the flat part, and below the 250 ms at which clients begin to ask questions.

**The delay shows a queue only after it has been built.** A limit that rested at its ceiling let in seconds of work before the first sample. On the capped cluster at ten times, the first second had
14% of the peak and 515 leases changed. Resting at 32 and growing only as it is used gave 85% in the worst second and none. That run also had the longer patience for heartbeats.

## A delay that is no queue

A link that gets 400 ms slower looks like overload, and cutting the limit would then refuse most requests for nothing.

- **Taking the delay at the lowest limit as the new base** was rejected on paper. Workers that share a queue would ratchet: one with a higher target starves the others down to their floor, where they adopt its delay.
- **The lowest delay of the last 15 to 30 s** is the base. That serves a cluster that is always slow, and doesn't ratchet, since each worker's rounds vary.
- **Until the base catches up, a trial:** three rounds at half the rate that was carried in calm times. If the delay stays, the worker goes back to 1.5 times that rate. All retry at the same ten seconds of the clock, since one worker's restraint proves nothing in a shared queue.

The trial misfired in the small fleet's first failover. Takeovers kept the delay up, so workers decided that it wasn't theirs, and opened up: 300 to 400 ms for 40 s. A rate now counts as carried only if no cut was near.

A limit that only commits can move stuck at 8 on a worker that had lost its tenants to a fault, and the verifier got a 429 at light load. A narrowing now ends after a second with no commit, and quick forwards raise the limit of a worker that has none.

## Clients

No server can hold its goodput at ten times by refusing: on a full link the requests alone are too many. And our clients made it worse. A 429 was sent again for 30 s, each time through a random worker, so the whole
mesh was dialled. Each request over 250 ms old cost up to six health checks a second for its pair of client and worker, and a probe through a third.

| Option | Verdict |
|---|---|
| Reject at random by the ratio of accepts to requests | Blind to tenants, and a client that sends a worker ten requests a second has no ratio |
| Pause each tenant that is refused | With 133,000 thin tenants, each has to be refused once by each client |
| Slow start for every worker | Changes the healthy path, for bursts, reports and failovers |
| **A window for each worker, with the worker's own fair queue in front: one less for a shed request, one more for eight answers** | Chosen. It clocks itself, converges in a round trip, and does nothing until a request is shed |

Only the gate's 429 counts, or one noisy tenant's would close the window on its neighbours. Such a client is shed after 150 ms, as a signal. A stock client still waits a second, which is the only thing that slows it.
On the small fleet, 30,000 offered gave 10,600 commits a second over 100 s, and 80,000 gave 12,600 over 40 s, with no wait over 6.7 s. Before, 30,000 *due* (8,700 sent) gave 8,700, with 264 failovers and 6,064 repairs since the cluster's start.

- **Holding five seconds of the excess in the client** took the generator's cores for 160,000 stacks, and some calls two minutes. A worker that sheds now gets a line of four for each place.
- **That refused a batch job** of 64 goroutines, which waiting would have slowed down. The difference is the size of the backlog, so only over 4,096 calls are a flood.
- **Looking for a baton** parsed the whole body, which was a quarter of the client's cost for a refusal. The rest is mostly the caller's own: about 35 µs for a posting that is built, encoded and refused.

## A failure during the overload

Steady overload held at once. One kill then undid it, in four ways. Capped cluster, five times the peak; capacity is three quarters of the peak after the kill:

| Each with those above it | Commits a second after the kill, of 1,050 |
|---|---|
| The limit and the clients' windows, with a second window for requests in search of a writer | 5 to 70, to the end of the run |
| Copies to new standbys get a third of the commits' bytes | 215 to 480 for 5 s, then about 1,000 |
| Four repairs at a time (and 250 tenants, not 1,000) | No change that we could see: 265 to 590 for 6 s |
| The window for forwards narrows with the direct one | 590, 750, and then 800 to 1,060 |

We had blamed the takeovers' own messages for those five seconds. It was the forwards: they are held and so never shed, and each round of attempts carries the body.

On the small fleet, a pause and a kill gave 600 failovers for 200 tenants. A rival's claim was given 750 ms to publish, which is less than four round trips then take, so by our reading standbys took tenants from each other. That wait now follows
the rival's own read. With all of this, the same faults gave 265, and no five seconds below 8,100 commits a second, against 3,900.

## Copies are load too

Then we capped the small fleet's links at 20 Mbit/s just after a kill, with no client at all. It never recovered: 14,000 failovers in three minutes, 500 connections to a machine timing out, and every link full. Each tenant's log was
copied at once, the heartbeats were lost behind them, and each false failure started more copies. No commit was there to notice. This is most likely why the large fleet didn't come back when its load ended.

Copies that no commit waits for now share one window of bytes in each worker, which halves when a batch takes over 100 ms. Eight workers behind one shaped link of 20 Mbit/s, after a kill: the link's queue stood at 0.1 to 0.56 s
for over 32 s before, and at most 0.06 s now, and was empty within 24 s. That rig lost no packets, and its takeovers weren't counted. The small fleet wasn't run again.

## Stock clients on three workers

At ten times on capped links, 60 to 108 of the light tenants' requests were refused, and their p99 was 3 to 4 s. We guessed twice: that requests passing the gate uncounted took its share (a quarter as many: no change), and that a worker starved
its own front door (a floor of 32 there: worse, with 769 outcomes unknown). But among three workers every forwarder is a standby, and finishes the wait itself. So two samples in three were only the writer's fsync, and the median saw no queue.
Without those samples, 2 and 4 were refused, the p99 was 0.9 s, and the worst second had over 90%.

## Left

- **With two cores full, goodput is 63 to 75% of the peak,** even at twice the peak, so the refusals aren't the main cost. Fair shares move commits from the hot tenants, which are cheap, to the others, and the peak is measured on younger data. Neither was tested.
- **A writer whose link gets 400 ms slower sheds for a second or two,** while it makes its trial. A few of the verifier's requests got 429 then.
- **The second of a failure** has about half the goodput, and a request that was in doubt at a paused worker took up to 12 s.
- **A client with no routes that starts at ten times on a full network** floods it with forwards before the first slow commit shows. On links of 1 to 3 Mbit/s, its first six seconds had 29 to 65% of the direct peak.
- **The balancer still moves tenants in an overload,** three to eight a second on the small fleet. About ten a run counted as failovers. We take those for moves that outlasted the second standby's turn, and didn't trace them.
- **Each of a client's gates has its own tallies,** so after a failover it can't at first tell light tenants from heavy ones among the forwards.
