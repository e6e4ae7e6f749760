# What grows with the fleet

At [1,000 workers](fleet.md#the-first-group-of-stores), the first group of stores was swamped, and forwarding collapsed. The status and `node remove` also read every tenant's head.

**Later groups of stores no longer feel the fleet's size, and cold tenants no longer slow those commands on stores. The first group still takes about one call a second from each busy worker. The mesh held in an imitation of 1,000 workers, and [took over a minute to settle](grown-fleet.md#a-thousand-workers) at that size.**

All figures are from one machine that other work kept at a load of 20 to 400, with the nodes' data in memory. Each run was made once. Counts can be trusted, and times much less.

## The count

`paddock dev --workers N --stores 9` ran `bench fleet run` through any worker, with 10 tenants, 10 commits and 5 reads a second for each worker. [`results/nodes.py`](../results/nodes.py) took the figures. A *write* is one batch of messages to another node.

| Each second, before and now | 16 workers | 48 | 144 |
|---|---|---|---|
| Writes of the median store of the first group | 126, 106 | 285, 206 | 627, 349 |
| Of the second group | 63, 58 | 130, 105 | 339, 107 |
| Calls to the busiest store of the first group, with 370 to 500 new tokens a second and no other load | 583, 103 | 595, 109 | 496 at only 200 tokens, 168 |
| The median worker's millicores, when idle | 26, 23 | 22, 21 | 22, 19 |
| Under load | 49, 53 | 48, 57 | 44, 44 |
| Its writes under load | 119, 121 | 143, 146 | 159, 131 |
| The most writes of any idle worker | 62, 63 | 100, 89 | 207, 110 |
| An idle worker's open files, 20 s after its start | 60, 58 | 72, 59 | 81 and rising, 59 |
| Under load | 73, 73 | 110, 112 | 204, 210 |
| A worker's own memory under load, MB | 81, 81 | 88, 88 | 79, 79 |
| A coordinator's millicores under load | 15, 21 | 25, 28 | 34, 34 |

We had expected only the first group to grow. But every worker read three landmarks in *every* later group each 2 s, so adding groups relieved none. Every worker also called the first worker each second, and dialled a random other every 2 s.
A coordinator takes about 0.1 millicores for each worker, and was left alone.

| What each worker asked of storage, by reading the code | Before | Now |
|---|---|---|
| Reads of landmarks, in each later group | 3 every 1 to 2 s | The same, but only from about 32 workers at a time |
| Reads of marks, in the first group | 4 every 1 to 2 s | Likewise. Any other reads 2 about every 6 s, which renews its term |
| Raising its mark there | After a write in any group | After a write in that group, or its first under a new map of slots |
| The note of its log | 3 calls every 5 s | 1 |
| The cluster record, for a new token | 1 read | At most 1 in 2 s |
| The record's poll | 1 read in 7.5 s | The same |
| Audit files, up to one a second | In the first group | Beneath 32 names an hour, in all groups |

Templates, the records of deleted tenants and the census of changed tenants also lie in the first group. They weren't counted or moved.

## Old copies, with fewer looks

What keeps a call off an old copy is the newest landmark, which travels with it. That rule didn't change, so neither did the model. The periodic looks only make idle workers stop, and find landmarks that a full restart has left undated.
So a few *lookouts* do, if they warn the rest. A warning names the missing landmark, and each worker looks for that itself, since the one that warns may be alone on a wrong copy.

With 70 running workers, we put the second group back to a copy. All of them had stopped serving 11 s after its stores were started, and each of eight requests then got 503.
A tester then found that [listings and queries showed such a copy](bugs/listing-shows-an-old-group.md) for those seconds, and that [SQL did too after a full restart](bugs/restarted-fleet-serves-an-old-group.md). Both are fixed.

Landmarks now spread along a tree, with 32 children to a worker. Those in the middle pass news on four times a second, so 1,000 workers hear it half a second later than from one hub. Each also has eight fixed neighbours.
Reading this code found [a way to lose a landmark](bugs/settled-head-hides-an-old-group.md).

## Why enrolments and notes stay in the first group

The plan was to spread them like tenants. It wasn't built:

- A worker needs its enrolment to start, and its note before its log counts. With those in a later group, that group's outage would hold up restarted workers, and so tenants of every group.
- Ending a token, and `node remove`, list the enrolments. They would need every group.
- An old copy of any group could hide a bar (A3).

What stays is a note, a raise, two reads and two thirds of a poll every 5 s. At 1,000 busy workers that is about 1,000 calls a second, where it was up to 5,700, and 3,000 more at each later group. Those three figures are worked out.

## Tokens

The read made sure that a token is signed with the newest key, for a caller whose own token still counts.

| Option | |
|---|---|
| Go by the record at hand | A worker that missed a revocation could issue lasting tokens for the revoked one, for 10 s |
| Share reads through the tree | Exact, but at four tokens a second for each worker, few would be shared |
| **Go by a read of the last 2 s. A change of keys that fails to tell some worker waits that long** | Chosen. As exact as before once the change has returned, and it waits only while a worker is away |

## An index of leases

Each store lists the tenants whose heads have members. The first design took a tenant out when its head went cold. But suppose that A and B have a lease, C has missed it, and only A has the cold head after it. A and C then list nothing,
while a claim at B and C finds the lease. The full scan had been safe from that only because it settles what it lists. So a store now indexes every new head, and takes a cold one out about 5 s later, by settling it (S6).

| Cold tenants | 50,000 | 200,000 |
|---|---|---|
| `node remove`'s search, three runs, s | 0.38 to 0.52 | 1.3 to 3.2 |
| Now | 0.04 | 0.04 to 0.05 |
| Straight after the upgrade, which indexes every head | 0.20 to 0.39 | 0.38 to 0.44 |
| 25 s after it | 0.08 to 0.14 | 0.05 to 0.07 |
| A healthy status now, s | 0.05 | 0.05 |
| The whole cluster's start now, s | 0.9 | 2.1 |
| A store's own memory 10 s after that, MB | 47 to 57 | 82 to 87 |
| Its tables on disk, MB | 2.3 | 9.3 |

So two million tenants that have only their template would take about 95 MB of each store's disk. Its memory should level off, since Pebble's cache and buffers are bounded at 128 MB, but two sizes don't show that.

At first each store settled each head for itself. To create a tenant then took 820 to 950 µs of the stores' CPU, against 560 to 630 with no index. Now one store settles 64 at a time, and tells its peers.
That took 680 to 720 µs, against 610 to 700, in three more pairs of runs. A sleep should cost the same extra 50 µs or so.

On S3 an index would add a write, and its wait, to every wake, so those commands still read every head there.
The index doesn't spare [the census](changed-tenants.md) its pass either: a dead worker's lost news is mostly of tenants that have since gone cold, or been deleted.

## The mesh

A worker that forwards keeps one connection to each other worker. In `BenchmarkMesh`, one end costs 1.1 ms to make, 13 kB, and 7 microcores while idle. So 1,000 cost a worker 1.1 CPU-seconds once, 13 MB and 7 millicores. Relays would add two messages to every request to save that. They were later built [for the time until a pair has connected](go-betweens.md).

Three runs, each on 12 cores of their own with the generator, tried to make it collapse:

| Run | Result |
|---|---|
| 144 workers were offered 14,400 requests a second, with no ramp | They served about 9,000, with waits of up to 12 s. The generator couldn't send the rest. All was well straight afterwards |
| 96 workers got 5,760 a second, and each dropped its first 500 idle connections to others. So each made up to as many handshakes as one of 1,000 would, on a fifth of the cores | The p99 was 0.3 to 1.4 s for 15 to 20 s, and then 12 to 61 ms, in two runs. No request failed |
| 120 workers dropped *every* connection that was idle for 200 ms, for ever | **It collapsed,** while tenants were still being created |

The last is no fair trial, but it showed a loop that any starved fleet has. A process that stalls excuses every peer's silence. A connection that had waited 3 s for a peer which wasn't silent counted as stuck, and was replaced: 44,000 times in 80 s.
Now the peer must really have answered a later ping on another connection. The other runs never got that far, and replaced none, so we don't know what this gains.

### The question for more machines

**Do 1,000 workers answer 60,000 commits a second through any worker, from a cold mesh, and does the first group then carry 133,000 new tokens?** Loopback can't show what a full network does. The kernel breaks a connection whose data goes unacknowledged for 3 s,
and the node dials again at once. That is the next suspect. It would show as `dials` that stay high after the first half minute.

Take 84 hosts with `workers=12`, 18 with `store workers=0`, 3 with `coordinator workers=0`, and 11 generators. [Deploy them](../docs/operating/deploy.md#from-a-list-of-hosts), add the five later groups, and wait for their slots to move. Then, on generator `I`, with `T` two minutes ahead:

```sh
paddock bench fleet create --cluster fleet --shard I/11 --tenants 150000 --grown 0
paddock bench fleet run --cluster fleet --shard I/11 --start T --via keyed --conns 4 --duration 2m --active 133000 --out I.json.gz
```

Connections close after three idle minutes, and the run's own set-up opens some. For a wholly cold mesh, give the workers `--idle-after 20m`, and put `T` six minutes ahead.
On a few hosts of each kind, run `results/nodes.py DATA 10` while the tokens are fetched, at `T`, and a minute later. End with `paddock bench fleet merge *.json.gz --every 5`, and count `replacing a connection` in the logs.
It passes if answers never stop, none fails, and the p99 has settled within a minute.

## What a tester tried

An independent tester (a model) ran each of these once, on real processes.

| Trial | Result |
|---|---|
| 48 workers and an old copy of the second group, after a full restart | 40 stale answers, and none after the fix |
| The same beneath running workers | 22 listings and a query answered from the copy, and none after the fix |
| A cluster of 0.3.0 with two groups was killed and upgraded. Its stores were killed again 0.4 s after their start. A third group was added, a store of the second was emptied, and all nodes lost their witnesses, with two workers left off | `node remove` named exactly the 13 tenants at risk. The audit log had all 220 earlier events, and the one from just before the kill once, also after the move |
| A key and the admin token were rotated, and a named token ended, while a worker issued tokens and heard no other worker. It also lacked the coordinators, or else the stores | It issued no token by the old ring once the call had returned |
| A fork and a move of 9 MB were sent to a writer that had just gone deaf | They got 503 and 504 after 9.0 s. The tenant was whole, and no fork appeared |

`model/index.go` now has S6, for three stores and for six, with old disks. It confirmed [one gap](bugs/index-omits-a-claimed-lease.md). A claim that was already under way can still find a lease that a listing leaves out, as it could with the full scan.
The simulation has no index, since that lies outside `store/quorum`. Instead a test gives real stores all 512 combinations of a missed lease, cold head and claim.
Reading also found [two more ways to lose a landmark](bugs/old-landmark-displaces-the-newest.md), and [a seal that stopped a whole group](bugs/sealed-landmark-stops-its-group.md).
