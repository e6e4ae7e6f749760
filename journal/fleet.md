# What a fleet on real machines showed

Everything here was invisible on one machine. The latest runs are in [results/fleet.md](../results/fleet.md), and the earlier ones in its history.

## A message costs more than a commit

On loopback at peak a commit takes about 0.2 ms of CPU, because dozens share each write and each fsync. With 30 workers on
five machines it took 1.4 ms at 200 commits a second each, and 2.9 ms at 67. A posting through a random worker is eight
messages, nothing batches at those rates, and each one wakes a sleeping virtual CPU. A worker's profile was 28% system calls
and 23% the scheduler and futexes, with SQLite at 7%. The test machines' network also runs through a tunnel, which took about
as much CPU again as three workers, and one of its two processes is a single thread.

So the first limit is messages a second per machine, not commits. Making the second standby [a spare](standbys.md) took a third of a
worker's writes to peers away. Clients that go straight to the writer save two more messages. An fsync that blocks no thread
[saved nothing](log.md).

We had guessed 1 ms a commit, and that 220 cores would carry 60,000 a second. At first 236 carried 30,000 through a random worker,
at 2.5 ms each. With the spare, [Reno](transport.md), [hot tenants on separate machines](balancer.md) and the [cheaper commit](speed.md), 252 cores in 84
smaller machines carry 60,000 at 1.26 ms. Its p99 is 62 ms, and not the 10 that we wanted. Even 30 workers with a core each have 11 to 19 ms on this
network. We never had a plain one to try.

## The generator fell over first

In the first trial a coordinator bug left the workers with no standbys, so the cluster was slow. The generator then gave up on
connections, dialled new ones, and was slower for it: 818,000 connections in two minutes, and no answer at all.
[client-retries.md](client-retries.md) has the fix, which the Go client shares.

## Overload fed itself

Offered 60,000 commits and 20,000 reads a second from a cold start, the machines saturated, and answers fell to about a tenth of
the offered rate. Nothing was lost, and the cluster was quiet within eight seconds of the load ending. But meanwhile each worker
read 240 heads a second and replaced 11 standbys a second, all of it more load.

- A writer whose answers had waited a second asked storage whether it still had the lease, at every review. In an overload that
  is every tenant. It now asks once in five seconds.
- Heartbeats have their own connection, but not their own tunnel, so healthy standbys looked silent. A worker that finds a third
  of its peers late at once, in three or more failure domains, now waits five seconds instead of one. Counting peers alone was
  the first try, and would have slowed the failover of one machine in a fleet of three.

## Stale routes grow with workers times tenants

In the steady state each worker read 17 heads a second: 5,000 a second in all, against 100 tenants waking. Each worker learns each
tenant's route for itself, so after tenants have moved, up to 300 stale hints point at each former writer. That worker read the head
again for every one. It now answers a request's first attempt from memory.

## Crowding one worker measured its network

The plan was to move 8,000 of the active tenants to the worker that would be killed. That is a fifth of all traffic through one
machine, several times what its tunnel carries. The crowd is now 8,000 more tenants that post once in eight seconds.

## A thousand workers are a million connections

With 1,000 workers on 232 cores, 15,000 commits a second through a random worker collapsed within 20 s, at half the rate that 300 workers
had carried on the same machines. Nearly every request needed a handshake between two workers that had never spoken, at 2 ms of CPU and
several round trips. Slow requests then probed, asked standbys and tried other homes, each over another new connection. This run did have the
two fixes above: a worker replaced 0.5 standbys a second instead of 11, but still read 77 heads. When the load ended, each worker had about
1,800 connections.

A minute later the same cluster carried 30,000 a second from the Go client, which goes straight to the writer, with no error. So the lease
protocol and the buddies scaled, and forwarding didn't. We had expected the coordinator to be the first limit. It used a fifth of a core.

The mesh itself is cheap: an idle connection is 20 KB and no packets. What collapsed was the response to slowness. A late probe meant
"this worker may have failed", which is right for one worker, and multiplies the load when it is true of all. The options:

| Option | Result |
|---|---|
| A throttle: under congestion, requests take turns, and those that wait too long get a 429 (be24792, 9fedc15) | Built, and removed. 100 workers on ten machines of 2 cores, offered 10,000 commits a second, served 2,450 with it and 4,450 without. Its first version took three slow domains for congestion, and gave a fault test a false 429 |
| **Under congestion, a request only waits for its writer**, and probes back off (34645e6) | Kept. 500 workers on 25 machines of 3 cores got 8,000 a second on a cold mesh. They were slow for 25 s, with waits of up to 26 s, and then came back by themselves to a p99 of 55 to 87 ms. No request failed |
| Forward through a buddy that has the connection, or put a few routers in front | Not built. Each adds two messages to every request, to save a cost that is paid once |

Congestion means that most attempts of half a second met a late probe, in six failure domains or more. No single failure does that, so a real
failover isn't delayed by it.

We were sure that a throttle was the answer. But its turns were held by requests that waited for a handshake, while others with a warm
connection queued behind them. That is our reading of the figures, and we didn't trace it.

## Moved tenants bring strangers

A takeover keeps the old members as standbys, since they have the log. So the worker that was given 8,000 tenants from the whole fleet exchanged
heartbeats with 297 of its 299 peers, where the design says about 8. Ordinary balancing did the same slowly: 13 peers became 25 to 38.

| Option | Verdict |
|---|---|
| Leave it: tenants that go cold start afresh | A tenant that never sleeps keeps its strangers for good, and a spare that is a stranger shares no packets |
| Choose buddies at the takeover | The whole log would be copied while the tenant waits, and by the thousand in a failover |
| **Swap one standby at a time, later, by an ordinary repair** | Chosen. It costs a claim and a publish. A worker does two a second at most, 30 s after the takeover |

[The simulation](simulation.md) reaches this in its runs of 12 workers. The first version
counted a swap as a repair in `paddock status`, which would have said "not redundant" for minutes after any failover.

## At 200,000 a second, the stores

The workers carried it at the same cost a commit as 30 do. What broke was [their uploads](uploads.md).

## With real tenants

The second round's fleet had migrated schemas, random keys and the proxy. Its p99 fell from 75 to 25 ms, but the machines had 5 cores and not 3, so how much
of that is Paddock's is unknown. On the same machines, the proxy halved the p99 of any worker, 48 ms.

**We forgot our own figure for random keys.** 18,000 hot postings a second at 7 kB each filled twelve stores in a quarter of an hour. No commit failed, as
checkpoints only wait. But after a restart those stores couldn't catch up, and we began the next run on empty disks.

## Eviction fed an overload

At 300,000 commits a second the machines were 90% busy, and every wait grew. Some grew faster than the median, so 312 of 1,000 workers went out as slow,
their tenants moved to the rest, and half a minute later nothing was answered.

The guard against this was that nobody went out while the typical worker used over 60% of its cores. It read the process's CPU, and here the tunnel took more
than the workers did. A worker that is out also kept busy on purpose, beside nine others on its machine.

| Option | |
|---|---|
| Judge by the whole machine's CPU | The right signal, which we first left out because in a container it is another's machine. [Built later](slow-machines.md#what-counts-as-slow) |
| No more than a tenth of a large fleet may be out | Chosen. It bounds the harm whatever the cause. At 200,000 a second the tenth filled at once, and the run held for ten minutes |

Whether 300,000 would hold with the cap is unknown, and unlikely on those machines: at 200,000 they were 77% busy.

## Forwarding collapsed again at 1,000 workers

60,000 commits a second through any worker, with no ramp, stopped all answers within 20 s. 300 workers carry that rate with a p99 of 48 ms. Each machine had 17,000 connections
afterwards, and 35,000 tenants were being taken over. We didn't get to profile it. Our guess is the same handshakes as before. Forwarding through a few relays, or
refusing with the writer's address, would remove the mesh. The proxy already does.

## Looking for that collapse

We couldn't make it happen on 240 workers, 24 to a machine of 4 cores. With no connections, and machines 85% busy at 6,500 commits a second, they had a p99 of 516 ms for ten seconds, and failed nothing.
A mesh of 240 fills in five seconds. But the search found three things that had all been at work in the large run:

| Found | How | Now |
|---|---|---|
| A client took the first ready worker after a random one. Behind a machine's 24 unready workers, the next got 25 shares | A tenth of all requests waited 6 to 13 s, and no worker logged a slow one | The pick is uniform |
| Each of 24 generators checked each worker's `/readyz` every second: 24,000 requests a second beside 60,000 commits | Reading the generator | At most 100 a second for each |
| In a sparse mesh each waiting call is alone on its connection, and cost about 20 packets a second in probes and signs of life | Worked out, not measured | [Probes have a budget](health.md#silence-by-asking) |

We built no relays, since these might be all of it. Whether they are is still unknown: see the last section.

## A cache that was passed by

A rehearsal on 18 workers had errors with no fault. Two workers, whose hosts stole a quarter of their time, made small tenants wait 2 s for storage, while the stores were a tenth busy. One had fetched 1.2 GB, where others had 0.2 to 0.3.

A new rule passed the disk cache by after four slow reads in a row. One pause of the machine delays all reads under way, so four came at once. For two seconds every page was then fetched with its whole file, and nothing was kept.
Reads that overlap now count once. We inferred this from the bytes and the code. The next two fleets, of 300 and 1,008 workers, had no such errors.

The same run's audit failed, because the Go client's new throttle refused a batch job of 64 queries at a time. It now [makes them wait](overload.md#clients).

## The tenth was full

With 300 workers, 33 had called themselves slow, for their hosts' sake, before we slowed three machines. Twelve more did so within two seconds, six with fsyncs of 70 ms, but the places go to the earliest and not to the slowest.
So tenants on the capped disk waited up to 3.6 s for as long as the fault lasted. The limit of a tenth dates from before eviction asked whether the others have room. Raising it, or ranking by how slow, is the next thing to try.

## 300,000 a second

With [eviction that needs room](slow-machines.md#what-counts-as-slow), [overload shed](overload.md) and [fewer packets](packets.md), 1,008 workers held that rate, and about 45 were out as slow, not 312. They also had 588 cores and not 500,
so the runs don't say how much each change gave. A trial of 96 workers had predicted 60% busy, and the fleet was 69%.

Two machines lagged by seconds without falling silent, one of them with 40 to 60% of its time stolen. Their workers kept answering just enough, and some of their tenants waited 15 to 24 s.
The slow-request log named the machine each time. Nothing was changed for it.

## A client that fell behind

One generator's host stole a third of its time for half a minute. It never got another answer, and grew to 17 GB. In a sample of its goroutines, four in ten waited for the health table's mutex.
Each request that had waited a quarter of a second looked at its worker 20 times a second, so the backlog's own looking kept it from being served.

Looks are now spaced by how many requests wait. With 100,000 waiting, on four threads, two runs each:

| | Cores used | Other requests answered in 3 s |
|---|---|---|
| Each looks every 50 ms | 3.2, 3.2 | 64, 71 |
| **At most 50,000 looks a second in all** | 0.7, 0.5 | 1,791, 1,846 |

One watch for each worker would be better still, and wasn't built.

## The first group of stores

The run through any worker never began. Its generators first ask for a token for each tenant, and each of those calls reads the cluster record from the first group of stores. With 1,008 workers that had already
taken 31 s for 133,000, against about 5 s for 50,000 with 300. Straight after the ten minutes, with checkpoints at their full rate, it slowed to under a thousand a second.

The three stores of that group were then 90 to 96% busy, with a sixth of that stolen, and the other fifteen 20 to 60%. Under half of it was the store's own process: the rest was the tunnel, at 90,000 segments a second.
The trouble outlasted the tokens. Four workers that we sampled each made 11 to 21 reads of heads a second, nearly all timed out, and abandoned 4 to 10 takeovers. On the store, 2,000 calls waited at its gate.

So stores have the flaw that workers had: nothing bounds what a thousand callers retry. We would give each worker a window for each group, by the same law as [background work](background.md), and take the record out of a token's path.
Neither is built, since we could no longer try them at the size where it broke.
