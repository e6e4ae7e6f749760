# A loaded fleet under faults: the first part of a redesign

**The backlog now waits at the gates, and a starved worker goes out. Waits of over 10 s are far fewer, but no fault below is survived yet.**
The goal is that under 0.5% of requests fail, and that no wait passes 10 s.

## The problem

[On twelve machines](release-at-size.md#a-silent-zone), a fleet at 60% of its peak refused requests for up to a minute after losing a zone. An independent tester (a model) repeated that on one machine, and traced it:

1. [The gate emptied into the loop](bugs/gate-empties-into-the-loop.md). [A recovery](recovery.md) held it narrow for 10 s, and the backlog then flooded in.
2. Each statement of a transaction waited in that queue, so 250 were open where 3 are usual. Their connections took the page cache's memory, and healthy tenants turned cold.
3. A cold tenant costs about 10 ms of CPU, by the counters.
4. [An empty worker is filled slowly](bugs/empty-worker-idles-while-a-zones-survivors-refuse.md), and [a starved one kept its tenants](bugs/starved-worker-is-neither-relieved-nor-evicted.md).
5. The benchmark made an open transaction's next statement wait for a connection, behind new requests.

## How it was measured

Six workers each have one core and 768 MiB, and a real-time hog takes 15 to 35% of that core. Zones are network namespaces, and the data is in memory, so there is no real fsync or distance.
Two generators of `paddock bench fleet app` load 3,000 tenants in an open loop, through proxies. All runs have the same generator, with the fifth cause mended.

The peak was 2,057 to 2,175 commits a second, with seven reads each. The runs have 1,240, and the row with an eviction 1,150 and 1 GiB. In one run, four workers carried 1,240 with no failure when it rose slowly.
A fault lasts 30 s, and about 350,000 requests follow its start. A roll is watched for 60 s and 600,000 requests, in which every build reached only its second zone.

Three such fleets ran side by side on 32 virtual cores, and shared 14 for their generators, proxies and stores. The cores' speed varied by a third between runs, and failures follow it. So the rolls of the three builds ran at the same moments, and are listed in the same order.
Waits are those of single requests, and include any wait for one of the generator's connections. The books were right in every run.

## The options

| Build | What it has |
|---|---|
| Before | The mended generator alone |
| **Kept** | A request keeps its place until it has had a core. One `health.State` says whether a worker is recovering, which lasts as long as its backlog. Open transactions go first whenever the loop is 10 ms behind. The balancer sees the wait at the gates, in a recovery too. A starved worker reports its queue to its peers |
| All | Also: a drain's heirs recover as a failure's do (22717533); in a recovery a statement needs a slot only after 20 ms (20e535e7); and a pressed worker's cold requests go back to the loop (0a93de43) |

| Fault | Build | Failed, in thousands | Waits over 10 s | Longest wait, s |
|---|---|---|---|---|
| A silent zone | Before | 121, 85, 100, 165, 104 | 1,165; 1,401; 1,085; 1,566; 7,721 | 17.2, 15.0, 16.6, 17.3, 15.4 |
| | **Kept** | 70, 96, 83, 93, 35 | 13; 3; 425; 1,498; 0 | 10.9, 12.0, 15.1, 15.7, 9.3 |
| | All | 48, 73, 93, 56, 111, 80, 109, 88 | 103; 85; 322; 805; 85; 626; 418; 230 | 13.0, 12.0, 14.9, 15.9, 11.8, 14.9, 15.5, 13.2 |
| A roll by zones | Before | 35, 138, 120, 24, 123 | 2,258; 216,235; 46,997; 456; 24,097 | 14.9, 24.0, 20.6, 15.0, 17.9 |
| | **Kept** | 60, 120, 51, 20, 42 | 0; 0; 18; 0; 4 | 9.9, 7.9, 11.4, 5.8, 10.6 |
| | All | 59, 180, 75, 29, 46 | 6; 4,989; 352; 0; 21 | 10.9, 14.1, 15.5, 9.5, 11.4 |
| An eviction, then a silent zone | Before | 172, 151, 112, 158, 130 | 9,639; 9,487; 5,431; 14,437; 32,372 | 20.5, 19.7, 17.4, 20.7, 18.9 |
| | All | 159, 98, 81, 101, 113 | 1,900; 322; 656; 1,679; 19,984 | 17.1, 14.0, 15.0, 15.7, 18.9 |
| One worker loses 85% of its core | Before | 36, 34, 36, 36, 35 | None | 7.5, 7.1, 8.9, 7.2, 7.2 |
| | All | 9, 9, 9, 8, 6 | None | 9.8, 9.7, 8.9, 9.4, 9.3 |
| Two workers stall | Before | 97, 78, 120, 96, 87 | 37,093; 5,475; 4,395; 19,314; 1,645 | 19.8, 15.6, 16.3, 16.4, 15.2 |
| | All | 83, 67, 63, 91, 69 | 513; 151; 119; 906; 674 | 15.3, 14.2, 12.3, 14.6, 15.3 |

One more pair of rolls had 77,000 failures before and 61,000 with all. **The build that we kept didn't run the last three faults,** and its parts weren't measured one by one. Only the starved worker's report can explain that worker's eviction.
The gain in long waits is clear. The gain in failures is clear only for the starved worker: elsewhere the ranges overlap.

**The calm path** was measured over the 8 s before each fault, in nine pairs that ran at the same moments.

| Build | p99, ms | Workers' CPU for a request, µs |
|---|---|---|
| Before | 45, 40, 94, 150, 56, 72, 36, 36, 50 | 330, 317, 320, 317, 322, 326, 310, 320, 320 |
| Kept | 54, 38, 98, 137, 83, 80, 31, 38, 41 | 330, 320, 322, 319, 323, 325, 311, 321, 321 |

## What failed

- **The three further changes.** We took them for the finishing touches, and together they gained nothing. A roll's longest wait was longer with them in five pairs of five, and more failed in four. One of them alone may still help.
- **Leaving slow workers at work while a zone is down** (8aa18f3b). The twelve machines suggest it, but this fleet is too even to draw a mild verdict. Both new builds had the rule, and we saw no occasion for it. We took it back until a run shows its worth.
- **Bounding the queue doesn't make room.** We had hoped that the survivors would then soon catch up, as the simulation's worker does with no refusal. The real ones refuse for 30 s, with no idle time. So the simulation's costs are too low: it charges for cold tenants and open transactions, but not for repairs or for pages that were spilled.
- **Showing the balancer a recovery's queues** didn't fill an empty worker visibly faster. After a zone's restart its workers had under 200 tenants each when the others had 700, and were 16 to 65% idle.
- **The tester's own tries,** of one or two runs each: repairs that aren't put off, no repairs at all, a recovery of 30 s, and calling an evicted worker back early. None cured anything.

## What to do next

1. Run the last three faults on the build that we kept, and all of them at 50% of the peak too. At 60% the survivors are at 90% of theirs, so a backlog of 5 s takes most of a minute to clear under any policy.
2. Profile a survivor from 5 to 20 s after the cut, when most of the failures fall. Make a cold tenant cheaper, and keep connections out of the page cache's memory. With 1 GiB the tester's silent zone passed.
3. Find where requests wait for over 10 s in the first 5 s after the cut. The workers' own histograms have up to 700 of them, so they aren't only the generator's. The loop's own queue is short by then, so look at the cold tenants' path.
4. Fill an empty worker by having it pull tenants, as fast as it can bear. Today a move waits for its full giver, and `placement` gives a taker over 60% busy nothing unless the giver is full. A roll needs this too.
5. Finish the design. Waits for a turn, for storage and for a client have no bounds of their own for each tenant. The balancer and the verdicts don't read `health.State`, the status doesn't say when a zone's loss wouldn't fit, and the code has grown by about 180 lines where it should shrink.
6. Make the simulation refuse as the real worker does, and give each fault a scenario of `paddock bench`. Then compare with 0.5.0 and 0.6.0 on twelve machines with real disks, and try the rule on verdicts there.
