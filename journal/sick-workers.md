# Sick workers

## The problem

A worker [judged for itself](slow-machines.md) whether it was slow, and then moved its own tenants away. That works for a machine that is twice as slow as the others. It fails for one that is fifty times as slow, which is the case that matters.
An independent tester (a model) made two workers of six run for only 10 ms in every 710. Requests waited 13 to 22 s, over 33,000 failed, and the healthy workers' tenants suffered too.

- Each took 15 s to call itself slow, and still had tenants after 30 s.
- Half of their tenants had both as members. No standby tried to take those over, since neither sick worker seemed likely to answer a fence.
- With slow disks, a writer never replaced a slow standby. One request in a queue counted as a full machine, so a slow worker's victims told it that there was no room for its tenants.

## Who judges

| Option | |
|---|---|
| The two standbys of each lease agree, through their heartbeats | Not built. It needs no coordinator, but nothing would count how many are out, and homes and the balancer would keep giving the worker tenants |
| Partners tell the worker, which announces it | That is how flapping was handled. It still needs the sick worker to reach etcd, which took one up to 8 s |
| **Partners announce complaints, and every view adds them up** | Chosen. It changes no binary message, and keeps the limits on how many may be out |

The rules of comparison are the old ones, applied to a partner's vitals and the round trip to it. The probation moved to the partners too, so a worker that is out now runs its trials by the clock.
Four seconds in twenty missed caps that last 15 s, in `TestAMachineThatComesAndGoesStaysOut`. Four in eleven don't.

We had meant to delete the self-judging. But a worker among 0.5.0's gets no complaints and no pulls, so it stays until level 4, and for stores, where it only informs the status.
The worker's own moves stay as well. They keep open transactions, which a pull ends, and a worker whose disk alone is slow makes them well.

## What each step showed

Six workers had a core each, with their data in memory, and were about half busy. Each row is one run, on a machine whose other cores were crowded.

| Two workers stall | The tenants that had both as members were taken over after |
|---|---|
| Before | Over 25 s |
| Complaints, pulls, and fences that wait | 7 to over 20 s. One zone never complained: its commits queued behind the sick standbys, and an overloaded worker counted no lapses |
| An overloaded worker counts lapses if it hears half of the others | 7 s |
| Complaints are announced at once, and not at the end of a second | 5 to 9 s. The other tenants waited 5 s, since queued commits also lengthened the wait for a silent worker |
| That wait is lengthened only if most partners are late. A worker that stalls begins no moves | 11 s, and 1 s for the others |
| After a standstill, a worker serves only its peers for 30 ms | 3.7 s |

**The wrong guess** was that a fence is cheap, so a worker that runs at all would answer it. The loop does read sockets before it runs requests. But each 10 ms went to accepting connections (22%),
freeing tenants that had been fenced (15%), and the thousands of goroutines that requests start, and the loop waited behind them for seconds. A takeover needs an answer from one of the two, so no rule of the protocol could help.

Two halts of 500 ms with only a moment between them now count as flapping. A standstill of 700 ms is just short of a lapse, and round trips took up to 2.7 s to show it.

With a zone's links capped, the pulls were over after 4.5 s, but requests still waited 13 s. They stood in the queue of the capped link, and their client asked only the sick worker whether it was ready, and not even that one once it shed load.
Clients now ask a healthy worker. That took the longest wait to 3.0 s, and the failures from 2,696 to the 68 transactions that were open.

We also tried a shorter lapse for clients, and dropped it untimed: the healthy worker's word comes as soon, and needs no second guess.

## Not evicting the healthy

- One pause of under a second shows in two windows: in the round trip, and then in the vitals that the worker tells. So the quick verdict goes only by round trips.
- After a cut, TCP's connections recover at different times. So the three seconds after a silence aren't judged.
- On a machine with nine runnable threads a core, 0.5.0 and this design both took healthy workers for flapping. A partner now allows twenty of its own waits for a core on top of a lapse.
  With a whole cluster and twelve busy loops on two cores, no worker complained.
- In the simulation, a fleet whose clocks freeze in every pause, each at its own times, still convicts one of its workers. Those that look on can't know that they stood still too.

## The result

`paddock bench sick --cores 6 --tenants 1800 --large-mb 2 --rate 1000` ran three times on each build, in turn, on an otherwise idle machine of 32 AMD EPYC cores. The three faults ran side by side, with their data in memory.
The cores were about 40% busy before the fault, and 48% with the relay that the cap needs. All books were right, and no healthy worker went out.

| | | Before | After | Goal |
|---|---|---|---|---|
| Two workers stall | Longest wait, s | 18.2, 18.0, 18.8 | 5.8, 6.8, 6.5 | 5 |
| | Refused | 16,665, 17,221, 15,075 | 34, 35, 1 | |
| | The others' commits: p99 from 10 s on, times the calm one | 4.4, 3.7, 4.2 | 2.8, 2.1, 3.3 | 2 |
| Two disks take 300 ms | Longest wait, s | 7.0, 7.9, 5.1 | 3.6, 3.4, 4.6 | |
| | The same ratio | 125, 254, 209 | 2.9, 2.2, 2.7 | 2 |
| A zone has 10 Mbit/s | Longest wait, s | 31.4, 19.5, 20.1 | 7.2, 3.0, 3.7 | 5 |
| | Refused | 26,713, 5,612, 4,354 | 0 | 0 |
| | Transactions that ended with their writer | 1,155, 205, 150 | 96, 65, 73 | 0 |

At 700 commits a second, or 32%, one run of the stall gave a longest wait of 3.3 s, no refusal, and ratios of 1.0 to 2.4.
In one run with a zone that flapped, the longest wait was 2.7 s, at the second silence. From 10 s on, and at the zone's return, it was 93 ms.

Three changes came after those runs, and were not timed by themselves. A capped zone stays in doubt once its traffic has left, a repair of two slow standbys goes before pulls, and a disk that crawls goes out of a full fleet.
With those, and with other work on failovers, each fault was run again on twelve cores of a shared machine, with 1,200 tenants and 45 to 48% load. No run that finished refused a request.

| | Longest wait, s | The others' p99 from 10 s on, times the calm one |
|---|---|---|
| Two workers stall | 3.6 | 1.0 to 1.2 |
| Two disks take 300 ms | 4.2 | 3.6 to 4.0 |
| The cap, at 800 commits a second | 3.7, and 69 transactions ended | Unknown, since the calm seconds were noisy |
| The cap, at 1,000, cut short before its summary | Over 5.0 | |

## What is left

- **The heirs' cores.** A tenant with two sick members can only go to its third. With two of six sick, the third zone's workers get 1.75 times their load, and one got twice. They must also load some hundreds of tenants, and catch up with 3 s of requests.
  From about 40% load, that takes longer than the verdict and the fences together, and their own tenants queue too. Afterwards four workers do the work of six, which by itself raised the p99 by half or more.
- **Open transactions.** At 400 ms a round trip, an ORM's transaction lasts 3 s, so dozens are open at any time. A pull ends them, and so would a move, which gives them one second.
- **Orphaned transactions.** With the cap, a few commits waited nearly 5 s for the write turn at the new writer. Most likely the capped worker had passed on a `BEGIN` whose client had left it. That wasn't traced.
- **The coordinators.** In one run with the cap, one zone pulled nothing, probably since it heard of the verdict through the capped link. The second standbys took those tenants half a second later, and so had twice as many.
