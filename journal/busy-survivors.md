# When a zone's survivors are busy

**A silent zone's failover is bound by the survivors' cores. Four changes removed waits and refusals of our own making, but none measurably shortened the longest wait. [The aim of 5 s is still missed](bugs/silent-zone-overloads-survivors.md).**

## The scene

Six workers ran in three zones on one machine, and each zone shared two cores with its store. `bench fleet app` sent 1,200 commits a second to 3,000 tenants, through twelve proxies. One zone was then cut off, which left the others about two thirds busy.
The data was in memory, so **there was no real fsync**. The machine's other cores were crowded, and the runs vary more than the builds do. All books were correct. So small a fleet can't show [the even deal of buddies](buddies.md).

| | The longest wait, s | Refused in the failover |
|---|---|---|
| Before | 6.9, 6.8, 5.9, 7.7 | 550, 95, 25, 766 |
| With the first three changes below. The first run had the third's earlier form | 5.2, 7.2, 6.8, 4.1 | 0, 375, 147, 0 |
| Later, partly beside a full run of the tests, with none of them | 3.8, 8.1, 10.1 | 0, 186, 1,642 |
| In turn with those, with all four | 11.7, 9.0, 11.4 | 9, 0, 598 |

Those waits are mostly of whole transactions. In the last two rows no single request took over 10 s. The changes weren't timed one by one, except as said below.

## What changed

1. **A client's window also widens by time.** A burst of shedding closes it to a few places, and requests that wait for a failover or a write turn then hold those. It now doubles in every 250 ms with nothing shed, and the window for forwards narrows only in a flood.
   By itself, on 2,000 tenants, it left the longest wait at 4.0 s, in one run.
2. **A transaction that has the write turn goes first at a worker's gates.** Each of its round trips had waited behind the whole crowd of light tenants: 717 ms in its test.
3. **A worker forwards nothing to a partner whose heartbeats have stopped.** Behind proxies nobody probes a failed writer, so its own standbys sent its requests on to it, and waited a few tenths of a second more.
   One survivor resent 109 to 324 requests before, and 13 and 26 after. The first form, 557a1b2a, took such a partner for silent. That came up to 0.4 s too late, and also failed the calls that were under way.
4. **With no flood, the proxy holds a shed request for 7.5 s, and not 5.** This trades refusals for longer waits, and in a lasting overload it only makes the refusals later. **We took it back** (it is 512fe854), since the longest wait counts for more than a refusal that can be retried, and [the real machines](grown-fleet.md#the-silent-zone-again-on-three-sets-of-machines) showed no clear gain.

The first three have a price. In `bench overload --times 2 --mbit 4 --pause`, the worst second's goodput fell from 48 to 52% of the peak to 38 to 42%, in three runs each. The whole run's went from 83 to 87% to 80 to 83%, and once two requests of light tenants failed.

## What lost

- **Shedding nothing until a queue has stood for 2.5 s** (826f8e8e, undone by 7c7d0384). A flood then got no early warning, and filled thin links. The trial of overload had a fifth of its peak, and a wait of 10.4 s.
- **A slow worker that gives away only 250 tenants a second** (7a02696a, undone by 8f78018c). We made one survivor go out as slow. The longest wait was shorter in two pairs of runs, and longer in three. The others had no room for its tenants at any pace.

## The bottleneck

By one profile of the three busiest seconds, with the data on disk, the takeovers themselves are a small part. What costs is serving a tenant on a worker where all is cold.

| | Of the survivors' CPU, % |
|---|---|
| Preparing statements | 15 |
| Reading and decompressing pages | 10 |
| Opening tenants, and replaying their logs | 6 |
| Reading schemas, and opening SQLite's connections | 6 |

The rows overlap a little. One worker opened 135 connections in 2 s, where 23 had been enough, and prepared ten times as many statements as usual. A bound on that surge is what we would try next.

Everyone else's p99 in `bench stampede --via proxy` also still misses 25 ms. In one run each on a crowded machine, it went from 279 to 127 ms after a kill, and from 54 to 143 after a pause. The calm p99 differed as much, so that shows nothing.

## Wrong guesses

- That the proxy's window was what held healthy tenants back. It can, but the cores were full too.
- That statements which wait for a cold page count as long ones. They have 100 ms free. Most that waited for a core did so since their tenant had more requests running than there were cores.

`TestNoFaultOfAWorkerShowsThroughTheProxy` failed once on the way, on a build with both ideas that lost. It ran beside ten other trials, and its commits took up to 0.6 s. It passed on each of three later builds. We didn't prove the cause.
