# The balancer

## The problem

Homes by hashing spread cold opens, but a failover piles tenants on a few workers, a new worker gets only newly woken
ones, and two hot tenants can land together. Moves cost something, so tenants must not go back and forth.

## Who decides what

A central list of tenants would make one process's work grow with their number. So the balancer sees only each worker's
totals and its few hottest rates, and orders amounts: "give that worker 400 commits/s", or "100 quiet tenants". The
worker picks them. Planning for 1,000 workers takes 14 to 19 ms (`BenchmarkPlan`), once in five seconds.

The first worker by name that is up does it. A lock in etcd would add nothing, since a move is safe whoever orders it.

## Three measures, and no flapping

One blended score would need weights that depend on the workload, so there are three rules, in order: relieve a worker
above 80% of its cores, even out commits, even out open tenants. A worker gives only when it is 20% over its share in two
rounds running, or another is as far under, and takes only while it is under its own.

The rules fight unless each leaves room for the others. A property test runs random fleets of up to 13 simulated workers
until they must have settled. It and the other planner tests found each of these before a real cluster did:

| What went wrong | The fix |
|---|---|
| Tenants shed for CPU came straight back to even out the counts | Count the CPU and the commits that they bring |
| One tenant moved in each round, for hundreds of rounds | No order for fewer than eight |
| A worker with two orders gave quiet tenants for the first, and then its hot ones for the second | One order for each giver in a round |
| An order for load that no tenant fitted kept that worker's useful order from ever being given | While a worker is being filled, order load only for a hot tenant that fits |

A fourth rule comes before those. Workers on one machine share its network, and in the fleet the slowest writers were on machines
that had two hot tenants, though each worker was within its share. So hot tenants are parted while some failure domain has two
fewer than theirs. Evening out all commits by domain was rejected: a domain may be a whole zone.

## Filling a new worker

`paddock bench balance` adds a fourth worker to 2,500 tenants at 5,500 commits/s. Each figure is one run, on a machine
that was busy with other work.

| Planner | Until the new worker has 70% of its share of tenants |
|---|---|
| Commits first. A few busy tenants filled its share of commits, which left no room for the rest | Not within 180 s |
| Leave room for the quiet tenants' commits | 88 s, and about 130 s |
| Let it take from several workers in a round | 46 s, with commits within 9% and tenants within 7% of the mean, and no move afterwards |
| Order load only for hot tenants while it fills | 31 s, in a run that other work then overloaded |

We had guessed that evening out commits would even out tenants too.

## Growing from 3 workers to 24

An independent tester (a model) added 21 workers to three that had 3,600 open tenants and 1,500 requests a second. After 120 s the busiest still wrote 856 tenants, where 150 is even,
and the first three held 80% of the standbys. Each giver got one order of at most 100 tenants in each round, and nothing looked at standbys.

**The planner now orders the whole way to the fair shares.** It counts each order against both ends, and goes on to the next taker. A giver carries its orders out in turn, at the pace that its clients allow, and what is left after 10 s is planned anew.

Letting a giver obey two rules in a round brought back the third row of the table above, and the property test found it in 27 cases: an order for one hot tenant has 10% of slack, which swept up all the quiet ones,
and the order for quiet tenants then took the other hot one. So such a giver only fills starved workers, and only with what it could spare after losing 100 more.

**Standbys are not moved by orders.** Only a tenant's writer can change them, and only to its own buddies, so a planner would need every writer's counts for every standby.

| Option | Verdict |
|---|---|
| Swap strangers faster | Buddies are drawn by hashing, so some workers are the buddy of far more writers than others. An old worker that stays a buddy keeps all its tenants |
| Choose buddies on a ring, so that each is chosen equally often | One worker that joins shifts everyone's place, and about half of all writers change a buddy |
| **Heartbeats carry each worker's count, and a writer relieves a standby that has 10% more than the mean of those that could replace it** | Chosen. It needs no coordinator, and new leases avoid such a worker too |

In `TestStandbysEvenOutAfterAFleetHasGrown`, with 24 to 150 workers, the busiest ends at 1.17 to 1.22 times an even share, after 2.04 to 2.13 swaps for each tenant.
We compare with the mean and not with the least loaded, or a worker that is few writers' buddy would draw all their tenants, and inherit them all at a failover.

| On eight cores, three runs each, in turn | The busiest writer, where 150 is even | The busiest standby, where 300 is | p99 meanwhile, and before |
|---|---|---|---|
| Before (a7f178bd), after about a minute, in the two runs that told | 972, 980 | 2,436, 2,808 | 29 and 29 ms, 17 and 14 ms |
| After, within 48, 32 and 31 s | 196, 187, 195 | 397, 409, 401 | 62 and 45 ms, 36 and 19 ms, 32 and 17 ms |

The host was busy during the run of 48 s. In a run on twelve cores, the writers were even after 20 s, and the standbys after 29 s. The price is a p99 of nearly twice the calm one for that half minute.

## A full worker

[On starved machines](gains-on-separate-machines.md#what-stands-in-the-way), one worker refused requests while the balancer found it 77% used. The balancer added up the process's CPU and the stolen time, and the kernel's work was in neither.
By the code, a lower limit wouldn't have been enough. Only a worker under 60% could take, one taker was chosen in every other round, and moves slowed to half of one at a time while clients waited.

| Option | Verdict |
|---|---|
| Shed from 80% of the machine's time | Rejected on paper. Those machines were three quarters busy on average, so noise would have moved tenants all the time |
| Shed on refusals, or on waits at the gates | Rejected on paper. A slow worker's victims have those too. And in the runs below, the gates were often empty while jobs waited 300 ms |
| Take a full worker's CPU for its capacity, and let that fade | Not built. One bad moment would keep a worker nearly empty for many minutes |
| **Shed on the loop's queue, and find room by the machine's idle time** | Chosen |

A worker is full once its jobs have waited 20 ms on average in each of three seconds. It then counts as 100 to 125% used, by the length of that wait, and sheds down to 80% in the next round.
Any worker without a queue takes its part, up to 85% of its machine. The full one takes nothing for two minutes. A failover's backlog didn't count [at first](overload-redesign.md), and neither does a worker that gets under a fifth of its cores, which is for [its peers to judge](sick-workers.md).
A worker that was called slow now needs only 40 s of health once a quarter of the others are over 80% busy. Before, half had to be. Only a unit test covers that.

`paddock bench sick --fault share --cores 6 --tenants 1200 --large-mb 2 --rate 3200 --seconds 30` puts two busy loops on one worker's core. That worker then gets 50% of it, and its jobs wait 100 to 450 ms where the others' wait 0.1, much as on those machines.
The runs had twelve AMD EPYC cores to themselves, with their data in memory. But the machine's other cores were crowded, and the same rate took from 64 to 81% of the workers' cores, which decides much.

| Three runs of each, by load | Cores busy before, % | Refused | Its tenants' longest wait from 10 s on, s | Tenants moved |
|---|---|---|---|---|
| 0.5.0 | 64, 71, 75 | 0, 0, 5,007 | 0.5, 0.5, 6.3 | 0, 0, 0 |
| Before (9fadf88c) | 69, 74, 78 | 951, 12,612, 56,881 | 3.2, 13.8, 11.1 | 0, 6, 5 |
| After (90e4a7ae) | 65, 68, 81 | 562, 0, 11,618 | 0.1, 1.3, 10.4 | 57, 16, 45 |

The long queue was gone after about 9, 12 and 21 s. Before, it lasted as long as the fault. In the run at 68% it came back for moments, when the others were near 85%. At 81% they had hardly any room, and ended at about 90%. The moves ended 2, 2 and 22 open transactions.
**These runs don't show us better than 0.5.0,** which relieved nobody, but refused nothing in two of them. On one machine a worker doesn't read the idle time, so only unit tests and the model in `relief_test.go` cover that part.

**The wrong guess** was that wider moves would be enough. With a giver's orders still in turn, and a fifth shed in each round, one run took 21 s and refused 5,037 requests, since every step of a move stands in the full worker's queue.
So a full worker now carries out its orders side by side, sheds more for a longer queue, and skips checkpoints as a slow worker does. Those three weren't timed apart.

## Known limits

The planner doesn't know which tenants are pinned, so it may repeat an order that moves nothing until a pin ends.
Orders go by commits, so a worker that is full of reads may need several rounds. A worker that stays too weak for its share, on a machine that hides its idle time, may be refilled and relieved every few minutes.
