# Cheaper wakes

With [a gate for wakes](order.md), 400 wakes a second on 8 cores still raised the others' p99 from 7 to 27 ms, and first answers took a second. No setting of the gate met both goals, so the wake itself had to get cheaper.

**First answers now meet their 100 ms. The others' p99 is three to six times the calm one, and not twice. A wake with its sleep fell to 0.63 of its cost in 0.3.0, and not a third, and [at the release](#at-the-release) most of that gain is gone.**

These are from `paddock bench wakes --cores 8 --tenants 3000 --idle-after 9s`, in turn on an idle 32-core EPYC machine.

| | 0.3.0 | Now |
|---|---|---|
| Others' p99 in the calm, ms | 3.1, 3.2, 3.5 | 2.8, 3.0, (4.0) |
| While tenants wake | 48, 35, 39 | 7.9, 9.5, (270) |
| While they go back to sleep | 10.9, 12.4, 12.8 | 6.8, 6.3, (119) |
| First answers' p99, ms | 139, 121, 137 | 28, 34, (520) |
| CPU to wake, migrate, commit and sleep, ms | 9.4, 10.8, 9.9 | 6.6, 6.0, (11.3) |
| Tenants created a second, each with a token | 1,815; 1,760; 1,824 | 2,262; 2,088; (1,734) |

Around the run in brackets, the host kept the machine's cores waiting for 338 s in all, against 0.3 s at most in the others. That build had the larger batches of sleeps, and a gate for wakes of at least 4 for each core, where it is now 2.
On a busy machine with a shared disk, the others' p99 while tenants woke was 11, 18, 49 and 22 ms (calm: 2.4, 4.9, 23 and 21), and the first answers' was 39, 67, 811 and 71. The last had today's settings.
Failovers share fsyncs in the same way, and are no slower: the longest wait in a stampede of 5,000 was 665 ms.

## What it cost

CPU is from `perf`, with no other traffic, for each of 3,000 tenants. It moves by a fifth from run to run. The counts are from reading the code. A call about a head is six messages: there and back, and the same to both peers.

| Before, and now | Round trips in a row | Messages | Fsyncs | CPU, ms |
|---|---|---|---|---|
| Wake | 7, and 4 | 44, and 22 | 9, and 6 that are shared | About 5, and 4.4, with the messages and fsyncs of the next two rows |
| Migration | None | 2, and none of its own | 2, and none | 2.1, and 1.3 |
| Commit | 1 | 2 | 2 | 0.5, and 0.35 |
| Sleep, which writes one file | 4, and 2 | 26, and 14 | 12, and 9 that are shared | 7.0, and 2.3 |

The surprise was the sleep. Its compression takes 0.4 ms, and the rest was nine processes waking each other for one small step at a time. The gate had made that worse, by letting sleeps go singly.
The second surprise was that a wake opened two new SQLite connections.

**The roofline.** The work that no design avoids is about 1.8 ms here: 0.5 for the migration's SQL, 0.35 for the commit and its pages, 0.2 to check a new token and open the checkpoint, 0.45 to make the next one, and 0.3 to store it three times.
All the rest is the price of a message or an fsync in a virtual machine, 50 to 150 µs each with the waking of threads. In a flood, where these are shared, a small tenant with no migration wakes and commits for 1.8 to 2.1 ms over all nodes.
At 400 a second, each worker sees a wake every 6 ms even within a burst, and little can be shared without waiting.

## What each change gained

| Change | Gain for each tenant | From |
|---|---|---|
| The proof travels with the call | 14.5 ms in all, to 11.5, though only the first run was under `perf` | One run each |
| A look at the migrations that expects no step takes a pooled connection | 0.36 ms, and 0.12 in the first request, which used to get the new connection and compile everything | The profile |
| Closed connections' memories are wiped and used again | 0.3 ms | The profile |
| In a crowd, writes wait 4 ms at a store to share an fsync | A wake's fsyncs at the stores went from 0.19 ms to 0.08 | The profile |
| Sleeps go in batches, and a dropped replica asks for no fsync | With the first and the fourth change, 7.0 ms to 2.3 | The profile |
| One store answers a glance at a cold head, and a migration's record travels with the next | 7.2 ms in all, to 5.1 and 6.4. They weren't measured apart | Runs under load |
| Batches of 2 sleeps for each core every 50 ms, not 4 every 100 | Others' p99 meanwhile: 6.8 and 6.3 ms, to 5.3 and 4.9 | The idle machine |
| A creation reads its name once | With the first change, three calls and not nine, at 1.2 times the rate | The idle machine |

By that ratio, creation is at about 0.83 of 0.2.0's rate, from [0.69](cost-of-fixes.md). The audit log, with its fsyncs, is a sixth of what the workers still spend on it.

Only a worker whose writes overlap marks them as unhurried, so a lone wake waits for nobody, unless it [follows a crowd](#a-lone-wake-after-a-crowd). Pacing all of a store's fsyncs was rejected on paper, since it would slow an operator who creates tenants one by one.

## The proof travels with the call

A worker read its newest landmark before and after a publish, and after a claim, to prove that storage is no old copy. Now the call carries the landmark, and the store that gets it looks for that first: in its own table, and failing that with a peer.
Within one start a store's heads never go back, so one look proves what the two reads did. A read through that same store would have passed whenever the look does, and a claim can no longer land on the copy before it is found out.
The landmark is the newest as the attempt is sent, which is one round trip older than before, beside the 2 to 3 s that landmarks take to spread. Listings and S3 keep the separate read.

This also mended [distant stores](bugs/distant-stores-fail-imports.md). With 400 ms of delay at each store, three round trips were more than the 3 s that a call about a head may take, so no takeover could finish.
In `paddock verify --proxy --seed 264702116 --faults stop-slow-storage --duration 20s --rate 500`, the longest outage went from 37.5 s to 4.7 and 9.0 s, and answers of 503 or 504 from 2,812 to 73 and 167.

## A storm through the proxy

In [the fleet](order.md), 8,000 callers wake 25,000 tenants while 1,200 work. A quarter of the open tenants waited for over 1 s. We took the cause to be the proxy's places: callers collect at the slowest workers, and a request gives up its place only after 1.5 s.
Now, once 512 requests are under way to a worker, tenants that have had no answer for about 15 s take a second shared connection, with places of its own. Then 1 and 5% waited that long, and 3,700 woke each second. The first run's machine was far busier, so not all of that is the change's.

After the first 2 s, the open tenants' p99 is 20 to 50 ms, and 12 ms while the others go back to sleep. **In those 2 s it is about 1 s**, or 0.75 s with a proxy of their own. The 12 cores are then nearly full: the generator takes two or three to make its 8,000 connections, and the proxy up to two.
The open tenants' callers are in that same generator. Nearly all of that wait [proved to be its own](storms.md#the-first-two-seconds).

At `--tenants 6000 --rate 15000`, 1,156 woke each second, against 490. None was refused, and none waited over 4.8 s. The others' p99 was 119 ms in the first second, and then 24 to 38, which is far from twice the calm one.

## What lost

| Option | Verdict |
|---|---|
| Admit wakes on a beat of 10 ms that all workers share, so that claims, attaches and publishes go in batches (commit c50d2747) | No CPU saved: 6.7 and 6.9 ms, though with the smaller batches of sleeps. Others' p99 rose to 11.5 and 10.4 ms, and the first answers' to 45. Two wakes seldom have the same store or standby, and a larger batch is itself a stall |
| Answer a cold tenant's lone read with no lease | Not built. It should take under a millisecond, with no sleep to follow, but it does nothing for a wake that writes or is a migration behind. It needs a second path through the checks of tokens, limits, usage and migrations, and an application's first read is seldom its last, so the wake would usually follow anyway. [Queries across tenants](queries.md) already read that way |
| Claim with no read before it | Not built. The glance saves four of the read's six messages, and changes no rule |
| Replay one tenant's migration as pages in others | Rejected on paper. Tenants' headers and free pages differ, and one mistake writes into the wrong table |

No rule of the protocol changed, so the model didn't. The simulation now glances, and appends records that nobody waits for.

## What a tester tried

An independent tester (a model) traced each acknowledgement back to its fsync, and read the glance, the landmark and the spare memories. It found no loss and no leak.

- With fsyncs of 200 ms at two stores, 60 tenants were created, woken and put to sleep at once. No call ended in under 550 ms.
- Nine times, the 60 woke into a migration that drew random values, and read them. At once a worker and a store lost their disks, in three rounds after every node was killed.
  Each value was the same afterwards. In the five rounds with slow fsyncs at two workers, no read came before those.
- `paddock verify` ran seed 502 on 150 tenants that slept after 400 ms, while a group of stores was added. It kept every promise through 47 faults and 14,520 leases.
- No test noticed when a store was made to take a head for durable that had come during an fsync, or to ignore the map's fsync. The code was right, and two tests now hold it to that.

## At the release

These are 0.3.0 and commit e4775b98 in turn, on the same idle machine with its real disk. During the third pair, in brackets, the host kept the cores waiting for 10 and 15 s in all.

| `bench wakes --cores 8 --tenants 3000 --idle-after 9s` | 0.3.0 | Now | Aim |
|---|---|---|---|
| First answers' p99, ms | 336, 152, (133) | 52, 39, (174) | 100 |
| Others' p99 in the calm, ms | 4.4, 3.6, (3.8) | 3.3, 3.3, (6.5) | |
| While tenants wake | 103, 48, (38) | 19, 15, (38) | Twice the calm: **missed** |
| While they go back to sleep | 18, 14, (12) | 4.7, 3.8, (7.7) | The same: met |
| CPU to wake, migrate, commit and sleep, ms | 13.0, 9.3, (9.2) | 9.5, 9.3, (9.6) | A third: **missed** |

| A flood: `--tenants 6000 --rate 15000 --idle-after 6s` | 0.3.0 | Now | Aim |
|---|---|---|---|
| Others' p99 in the calm, ms | 3.2, 3.1, (5.8) | 2.9, 3.6, (6.5) | |
| While tenants wake | 166, 240, (340) | 55, 85, (252) | Twice the calm: **missed** |
| While they go back to sleep | 68, 69, (121) | 4.2, 4.3, (7.2) | The same: met |
| Tenants woken a second | 1,659; 1,744; (1,256) | 1,310; 1,281; (895) | |
| The longest wait, s. None was refused | 3.2, 3.2, (4.5) | 4.2, 4.3, (6.6) | 10 |

In a fleet of nine workers, 1,000 callers woke a tenant each at the same instant, through the proxy. The open tenants' p99 over those 0.3 s was 114, 70 and 115 ms, against an aim of 100. Their callers [shared the storm's process](storms.md#the-first-two-seconds).

**We had expected the 0.63 to hold.** It was measured while sleeps went in batches eight times as large, and they were [made smaller](storms.md#why-the-p99-still-triples) for the others' sake with no new look at the CPU. A profile on a real disk, with almost no other traffic, now shows:

| CPU for each tenant, beyond what idle nodes use, ms | Workers | Stores | No design avoids |
|---|---|---|---|
| Wake, migrate and commit | 4.2 | 1.0 | 1.05 |
| Sleep | 1.8 | 1.9 | 0.75 |

So a sleep takes 3.7 ms, where it took 2.3 in large batches. The largest single parts are the migration with 0.9 ms, the checkpoint with 0.6, and the first commit with 0.3. Sending packets and Go's scheduler take about 1 ms each, and the rest is in parts of under 0.3.
Even the unavoidable 1.8 ms are a fifth of 0.3.0's cost. A third would leave 1.3 ms for 38 messages and 17 fsyncs, which only large batches can reach, and those are the stalls that the other aim forbids.

| Tried last | Outcome |
|---|---|
| **A migration leaves the pool its last connections.** It took the one on which commits had their statements, and closed it. And Paddock's looks at the list have no subquery | Together, the migration and the first commit fell from 22% of the workers' CPU in a storm to 19%, which is about 0.25 ms. One profile each |
| **Sleeps in batches of one tenant for each core every 50 ms,** not half of one every 25. This came after the tables above | In turn on the idle machine, with 2,000 tenants, CPU was 6.7, 6.8 and 7.4 ms, against 8.5, 7.8 and 7.4. The others' p99 during the sleeps was 1.3, 1.5 and 1.3 times the calm one, against 1.3, 1.3 and 1.2. That build also made every background write unhurried, which was left out, since a batch's writes overlap and so are unhurried anyway. One pair on a busy shared disk went the other way: 9.8 ms against 6.6 |
| The migration's thread has a long time slice, so that others may interrupt it (commit 4de8145c) | Nothing beyond the noise: a burst's p99 was 4 to 12 ms, against 6 to 11 |
| One migration at a time, so that the loop keeps a thread | Nothing: 17 to 25 ms, against 16 to 24 |
| `sched_yield` around each of Paddock's statements in a migration (the same commit) | A burst's p99 fell by about a third in two runs (13 ms against 20, and 8 against 11), and not in a third. **Left out:** it helps only where nodes share cores, and beside a busy process each yield could lose a time slice, with the write turn held |

In those trials, the bursts of one run took turns between the settings, since runs differ more than settings do.

## A lone wake after a crowd

In `paddock bench cold`, a 1 MB tenant's first commit has a p50 of 15.9, 13.6 and 14.7 ms, against 7.9, 9.6 and 9.6 in 0.3.0, in turn on quiet cores. **That is the price of sharing fsyncs.**
A worker's writes stay unhurried for 100 ms after two have overlapped (`crowdLasts`), and each then waits 4 ms at a store (`disk.Linger`). The benchmark wakes 30 tenants at once just before it times ten, one by one, so most of those should fall within the 100 ms.

| `bench cold --runs 1 --rounds 2 --large-mb 200 --commits 100` | p50 at 1 MB, ms | p99 |
|---|---|---|
| Commit 11e990df | 13.6, 14.0 | 16.1, 15.5 |
| The same, with no write ever unhurried | 7.6 | 9.4 |
| 0.3.0 | 6.9 | 10.5 |

Each figure is one run of 20 wakes, on busy cores. A wake long after a crowd wasn't timed. The wait stays: a shorter `crowdLasts` might share fewer fsyncs in a storm, which wasn't measured, and the p99 is within its 50 ms.

## Left

- A lone wake is slower than in 0.3.0. In three pairs of `paddock bench cold`, the median first commit at 1 MB took 14 to 16 ms, against 8 to 10. Nobody has traced that.
- The migration's 0.9 ms is mostly compiling Paddock's own statements about the list of migrations, on a connection that is then thrown away.
- Each call to a store crosses three goroutines, where a commit runs [on the loop](one-loop.md). The scheduler and its monitor are about 0.8 ms of a wake.
