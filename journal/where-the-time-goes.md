# Where the time goes on separate machines

**The question,** written before the run: on separate machines, at a tenth of the aim and at the same load for each worker, which part of a request's wait is the network's, which is our work, and which is waiting for others? And what gives way first when the load rises?
One machine can't tell, since its zones are a relay that shares the cores, and its workers share one disk.

**The answer:** SQL is 2 to 5% of a typical request's wait. The rest is trips and queues. The slowest commits wait for their tenant's write turn, and that turn gives way before the cores do.

## Method

All runs are of 7a2a2621 with [a probe](../results/phases.patch), which now fits later builds, and send [the application's mix](app-baseline.md). For one request in 64, the proxy and the writer each note their times, and the patch's script joins them by the request's id.
A row is the mean of the requests in the middle tenth by total time (*typical*), or in the slowest hundredth. A slowest hundredth has only 3 to 470 samples, so trust its shape and not its digits. All books were right in every run.

| Phase | What it covers |
|---|---|
| Outside | The proxy's time less the writer's: the network, both processes' sockets, the proxy's own queues, and the standby's word where the proxy asks for that |
| Queue | At the writer: admission, the loop's rounds, and the write turn |
| SQL | Running it, with pages from memory or storage |
| Proof | The fsyncs of a commit, or the writer's own confirmation of a read |

**The full size wasn't run.** A tenth of it took 216 cores, so all of it would take every core that can be borrowed, and half of the budget for a single try. At a tenth, the borrowed machines already hid most of what we could change. That run is kept for a build which does well at a tenth.

## On one quiet machine

`bench app --cores 8 --zones 1ms --warmup 5s --duration 20s mix@2000`, three times, on an AMD EPYC. The table has the run with the middle p99s, in ms. Other guests took under 0.1% of the time.

| | The limit | As the client saw it | From the proxy | Outside | Queue | SQL | Proof |
|---|---|---|---|---|---|---|---|
| A read, typical | 1.1 | 2.6 | 1.84 | 1.46 | 0.32 | 0.06 | 0 |
| Its slowest hundredth | | 6.2 (p99) | 5.7 | 4.7 | 0.8 | 0.2 | 0.1 |
| A one-request commit, typical | 1.9 | 4.7 | 4.03 | 1.41 | 0.23 | 0.19 | 2.20 |
| Its slowest hundredth | | 16.6 (p99) | 16.6 | 4.8 | **10.1** | 0.3 | 1.5 |
| An ORM's transaction, typical | 3.5 | 20.2 | 15.9 | 11.0 | 2.3 | 0.4 | 2.1 |
| Its first request, slowest hundredth | | 39.4 (p99 of the whole) | 31.5 | 1.7 | **27.7** | 0.1 | 2.0 |

The transaction's row adds up a first request, six in the middle and a `COMMIT`. The other two runs had p99s of 5.7, 15.2 and 37.4 ms, and of 11.0, 24.1 and 90.1 while other guests took 0.5%.

**The limits are counted so.** A read that trusts no clock needs one trip between zones, and a bare server's 0.07 ms. A commit needs that trip, an fsync of 0.7 ms, and 0.2 ms of SQL.
A transaction needs one trip to take the turn, seven statements of 0.07 ms within its own zone, and then a commit. So we are at 2.4, 2.5 and 5.8 times the limits.

About 0.7 ms of each request passes between the generator and the proxy. We didn't split that into the generator's part and the proxy's.

### Pushed to its limit

At 3,200 commits a second the servers used 6.5 to 7.0 of their 8 cores. In two runs, the p99s of reads and commits were 10 to 12 and 29 to 35 ms, **but that of transactions was 2.4 and 3.6 s.** Nine tenths of the slowest first requests' time was the write turn.
The busiest tenant gets 3% of the traffic, which is 48 transactions a second. Each holds the turn for seven round trips of about 2.5 ms, so that turn is full while a fifth of the cores are idle.
In the third run, 1,369 requests failed, and reads had a p99 of 1.1 s, nearly all of it outside the writer. We didn't trace that. It looks like the proxy holding back a tenant's requests after refusals.

## On 30 machines

Twelve workers and twelve generators had 8 cores each, and six stores 4, in three zones. Each generator ran three proxies. There were 40,000 tenants. We added no delay, since the tunnels between the machines take 2 ms a round trip. Each run was made once, and measured for 30 s.

```sh
paddock bench fleet app --cluster fleet --shard I/12 --tenants 40000 --large-mb 20 --start T --commits 15000 --duration 56s --ramp 15s --out I.json.gz
```

**These machines were starved by other guests,** so this is a run with limping machines, and no calm baseline. A bare program with only a commit's messages and fsyncs took a median of 4.5 ms there while they were idle, with a p99 of 12.6.
Beside 6,000 of our commits a second it took 9.8 and 89 ms. That is the limit on these machines.

| Share of all cores' time | Computing | In the kernel, tunnels included | Idle, waiting for the disk | Idle otherwise | Taken by other guests: mean (median, worst machine) | The disks were busy for |
|---|---|---|---|---|---|---|
| Workers, at 15,000 commits a second | 25% | 20% | 1% | 41% | 13% (6%, 54%) | 14% |
| Generators and proxies | 16% | 26% | 0% | 30% | 28% (22%, 62%) | 0% |
| Workers, at 6,000 | 14% | 17% | 1% | 48% | 20% (15%, 60%) | 22% |
| Generators and proxies | 8% | 18% | 0% | 41% | 32% (24%, 71%) | 0% |

| At 15,000, from the proxy, in ms | p50 | p90 | p99 | Outside | Queue | SQL | Proof |
|---|---|---|---|---|---|---|---|
| A read, typical | 11.1 | 43 | 235 | 10.1 | 0.8 | 0.1 | 0.1 |
| Its slowest hundredth | | | | 1,008 | 1,054 | 229 | 12 |
| A one-request commit, typical | 22.8 | 100 | 4,378 | 11.0 | 1.0 | 0.5 | 10.4 |
| Its slowest hundredth | | | | 234 | **6,171** | 1 | 17 |
| A transaction's first request, typical | 11.7 | 100 | 7,837 | 10.5 | 0.8 | 0.1 | 0.2 |
| Its slowest hundredth | | | | 105 | **8,533** | 149 | 12 |

The clients' medians were 13.6, 25 and 116 ms. Their p99s were 16 to 24 s, and 2% of all requests failed, most of them never sent: the generator that lost 62% of its time fell behind.
At 6,000 the medians were 10.9, 19 and 84 ms, the p99s 1.0, 1.0 and 2.6 s, and 219 transactions were refused. A request took 281 µs of CPU at the higher rate, and 397 at the lower.

**Why the last were last.**

- **A slow caller holds the write turn.** At 15,000, 27 of the 35 slowest commits came from the most starved generator. At 6,000, 13 of 14 came from the two most starved. Each of their round trips took 100 ms or more, with the turn held. Each generator has tenants of its own here. In real traffic one slow application server would stall every tenant that it serves.
- **The slowest tenants were spread over the workers.** No worker had more than a third of a class's slowest hundredth.
- **Slow workers did step aside.** In each run, three had almost no tenants left. But the one that lost a quarter of its time kept its tenants, and had 30% of the slowest reads.

## What follows

Machines mostly waited, so the gain is in how they coordinate. In order:

1. **Take the trips out of the write turn.** They are two thirds of a typical transaction, and the turn is nearly all of both kinds of commits' tails. It also sets the peak.
2. **Shorten the queues in our own processes.** A request waits 0.25 ms at a writer that has idle cores, four times as long as its SQL runs, and 0.5 to 1 ms under more load. Most of a slow read's time is outside the writer, so the proxy's loop needs the same care as the worker's.
3. **Overlap a commit's trips.** Its proof takes 2.2 ms after a trip of 1.4, where the limit has one trip in all.

We had guessed that the borrowed machines' disks would show in the commits. They were busy for a fifth of the time, and a healthy worker's fsync took 0.7 ms. We had also guessed that larger machines would be steadier than the earlier ones of four cores, and they weren't.
