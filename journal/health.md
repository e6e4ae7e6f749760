# One table of health

## The problem

Nine detectors each decided whether a node was there. A first table took in three: the router's prober, its test for congestion, and the stores'
client's probes. We left six, each with a reason, and the reasons were wrong. They showed that the *evidence* differs, and nothing about where the verdict
must be kept. Meanwhile the transport could call a node silent that the router took for prompt, and the simulation ran a stand-in for both.

## What it is now

`internal/base/health` has one record for each node, and makes every verdict. The others gather evidence, and act.

| Was | Feeds the table | Reads |
|---|---|---|
| The transport's silence, and its suspect links | Echoes, dials, large transfers | `Silent`, to fail calls |
| The router's prober and congestion | | `Late`, `Reachable`, `Congested` |
| The protocol's detector | Heartbeats, a stalled log, a lagging standby | `Watch`, `Prompt`, and the heartbeats to send |
| Marooning | Each round of witnesses | `Has(Marooned)` |
| The stores' client | Failed calls | `Standing` |
| A store's watch of its peers | Whether each reported | `Ready` |
| The roster | Sessions that end or return | `Lapsed` |
| The clients' picker, with a table in its own process | Answers, failures, `/readyz` | `News`, `Leave` |

The balancer skips a worker that the table takes for unable. Before, it could send tenants to one whose disk had stalled.

The verdicts stay several, since their prices differ: 125 ms makes a request ask another worker, a second starts a failover, and a lapsed session
moves homes. Membership goes by sessions alone, because every node must come to the same list.

| Option for the protocol | |
|---|---|
| Drop heartbeats, and judge by echoes | An echo comes from the transport, so a worker whose protocol is stuck would go on answering. Accusations would still need a message. Not built |
| **The table decides which heartbeats are due, and the protocol's tick sends them** | Chosen. They are received straight into the table, with no turn at the worker's mutex |

## Silence, by asking

An end used to volunteer a frame every 400 ms while it had a call under way, and to complain when it heard nothing, so that a deaf peer
was found too. In a large fleet each waiting call is alone on its connection, so slowness multiplied packets.

Now whoever waits sends a probe, and an echo proves both directions, so the complaints are gone. A process sends at most 200 probes a second,
and a node that wasn't probed isn't judged. A reader of a large transfer still volunteers a frame, since the sender's probe is queued behind it.

We first meant to keep a verdict for each connection, in case one lane is dead while another answers. The kernel already breaks such a connection
after three seconds, so we took one for each node to be enough. Between two transports in a network namespace, over eight cuts of 1 to 15 s:

| | Calls failed after, s | Worked again after the cut, s |
|---|---|---|
| Volunteered frames | 1.6 to 1.8 | 0.04 to 1.2 |
| Probes | 1.4 to 2.0 | 0.02 to 1.2 |

## What merging broke

A trial failed once: a marooned worker asked nobody but itself for 9 s. We blamed a late announcement, and were wrong. Waits for coordinators now
fed the same table, so three stores and three coordinators made six late domains, which meant congestion, in which the router asks nobody else.
A worker that is in trouble itself no longer blames the network, and a node that has been late for 5 s counts as gone rather than slow.


The kernel wasn't enough. On separate machines one pair's main connection carried nothing for 22 s and wasn't broken, and we never found out why. Echoes on the
heartbeats' lane kept the node in good standing, so its calls waited. A connection whose probe goes unanswered for three seconds while the node
isn't silent is now replaced, and only the main lane says whether a node can be dialled.

The merge saved no code. It added about 200 lines, mostly the table's methods.

## Failover times

`paddock bench stampede --tenants 200 --large-mb 5` on one machine of 8 cores, the builds in turn. The longest wait of a quiet tenant, in ms. No request failed.

| | Runs | Before | With the table | And later changes |
|---|---|---|---|---|
| Kill | 3 | 60 to 124 | 63 to 343 | 82 to 150 |
| Pause | 8 | 1,018 to 1,289 | 1,059 to 1,323 | 1,037 to 1,274 |

## What the simulation runs

Each simulated worker has the real table, and its router asks through the same `Lookout` as the transport. 20,000 seeds pass, with 618,000 takeovers.
The five packages that it drives are 7,700 of the servers' 55,300 lines, or 14%, against 13% in the first release: they grew, and so did the rest.
600 seeds reach 96% of the protocol's statements, 91% of the quorum's, 87% of routing's, 78% of the receipts' and 49% of the table's. There they
leave out the judging of slowness, sessions, and what only clients and stores use.

## Slow reads

The slow-disk fault delayed only reads of the log. It now delays those of cached files and of stores' files too, and at 30 ms a read the checker at once found forks
and moves that took 11 s. After four reads in a row that take 10 ms and four times storage's quickest, a worker now reads from storage for two seconds.
The same seed then passed, and the longest write in that fault fell from 6.1 s to 0.3. If storage is down as well, those reads wait for it.

The same runs showed an older fault. A new lease with no standby needs a checkpoint. When storage refused that because a rival had taken over, the writer
kept waiting, for up to 35 s, and its requests with it. It now stops.

## Three tests that failed now and then

| Test | Guess | Cause |
|---|---|---|
| Month end counted some 15 takeovers | Late standbys | Right. In 4 of 48 starved set-ups, with no load yet, 2 to 9 leases rose after the first count; where the counters caught them, all were repairs. A lease goes ahead without a standby that is 50 ms late, and is renewed at once. The count now waits until every lease has its standbys. A longer grace would only make it rarer, and would lengthen moves |
| Rebuilding with a new secret hung, 1 run in 48 | A stuck coordinator, or a port | Neither. The test rewrote the shared secret's file while nodes were starting, and two read it empty and ended |
| Adding a group of stores failed | The test is hasty | So is an operator. `AddGroup` now waits for a store that listens but is still opening its directory |
