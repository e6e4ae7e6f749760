# Go-betweens, for a cold mesh

When 15,000 commits a second began at once on [1,000 workers](grown-fleet.md#a-thousand-workers), through any worker, requests waited up to 45 s, and the fleet took 70 s to settle.

**In a fleet of over 128 workers, a request for a worker to which there is no connection now takes one more hop, over a few lasting connections. With 480 workers, that took the p99 of the first 10 s from 1 to 6 s to under half a second. In one run with [1,000](grown-fleet.md#a-thousand-workers), the longest wait fell to 2 s, and no request failed.**

## The cause

A thousand workers have 500,000 pairs, and [a handshake](fleet-size.md#the-mesh) costs 1.1 ms at each end. At first every request connects its pair, so 16,500 a second ask for 36 cores of handshakes, which is more than the requests themselves need.
That share falls by two thirds every 30 s, which fits the 70 s. A hot tenant's writer is worse off. Its 500 requests a second each come from a new worker, and need over half a core, where it had a fifth.

## The options

| Option | Verdict |
|---|---|
| Connect all pairs slowly from the start, and keep them | Rejected on paper. Fleets behind proxies would keep half a million connections that they never use. It does nothing for the first minutes after a restart, or for a new worker |
| Cheaper handshakes | Rejected on paper. Resuming a session needs an earlier one, and anything else is cryptography of our own |
| Make dials queue | Rejected on paper. Their requests would wait with them |
| Always relay | [Rejected earlier](fleet-size.md#the-mesh), since every request would pay two more messages for ever |
| **Relay while there is no connection, and connect as fast as that pays** | Chosen |

## The design

A hash of its name puts each worker in one of 16 *circles*. A worker talks straight to its own circle. For each other circle it has one member as its *go-between*, and a deputy. It picks them by rendezvous hashing, in its own zone if it can.
So each of 1,000 workers needs about 90 connections to reach all the others, and a hot writer hears only from those.

Every sixteenth request that takes a go-between also connects its pair, in the background. We reckon that sixteen further hops cost about as much as one handshake. So handshakes never cost much more than the hops do, the busiest pairs connect first, and a busy fleet ends with the same mesh as before.

The go-between gets the whole attempt, with the route, and watches it as the first worker would have. It never opens the tenant, or reads its head. If it fails, or can't reach the writer, the request goes straight there with the same key.
Only small pipelines take this way, and only once the cluster is at level 2.

**The price.** Until its pair has connected, a request depends on a third worker. If that one is paused, the requests that it holds wait about 1.5 s, until the transport gives up on it. Later ones take the deputy.

## What it gains

`paddock dev --workers N -- --memory 256MiB` had its data in memory, and five tenants for each worker. `paddock bench fleet run --via keyed` then sent ten commits a second for each worker, for 20 s, with no ramp.
Opening the tenants had already connected some of the pairs.

| 200 workers on 12 cores, one run each | Before | Now |
|---|---|---|
| p99 in each of the first four spans of 2 s, ms | 105, 90, 35, 36 | 39, 14, 11, 7 |
| The hot tenant's p99, ms | 88 | 24 |
| The median worker's open files near the end | 221 | 127 |
| Cores in use | 9.7 | 8.6 |

With 480 workers, an idle machine of 32 cores shows the bug itself. These runs of 10 s took turns, and had two hot tenants with 500 commits a second each. No request failed, and all books were correct.

| 480 workers | Without go-betweens | With them |
|---|---|---|
| p99 of all, ms | 2,195; 1,098; 6,029 | 98, 406, 373 |
| p99 in the third and fourth second, ms | 2,048; 721; 6,947 | 34, 37, 68 |
| The hot tenants' p99, ms | 2,654; 1,360; 7,143 | 105, 557, 467 |
| The longest wait, s | 3.0, 1.6, 9.0 | 1.5, 1.6, 1.9 |
| One worker's open files at the end | 322, 274, 264 | 153, 157, 150 |

The waits that remain are in the first two seconds, when the go-betweens' own connections are made. Those 480 workers took 47 GB of memory with their data. Two million tenants weren't tried on one machine, for want of time and disk. At the 2,200 to 3,200 a second seen here, creating them would take about 13 minutes.

## How it was tested

- The simulation sends half of all attempts through a random worker in `TestPromisesHoldThroughRelays`. It passed 3,000 seeds.
- A build with two circles, in which a connection never replaced a go-between, ran `paddock verify --workers 7 --roles worker` with the seeds 41 and 42. It kept every promise through 21 faults.
