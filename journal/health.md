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
after three seconds, so one for each node is enough. Between two transports in a network namespace, over eight cuts of 1 to 15 s:

| | Calls failed after, s | Worked again after the cut, s |
|---|---|---|
| Volunteered frames | 1.6 to 1.8 | 0.04 to 1.2 |
| Probes | 1.4 to 2.0 | 0.02 to 1.2 |

## What merging broke

A trial failed once: a marooned worker asked nobody but itself for 9 s. We blamed a late announcement, and were wrong. Waits for coordinators now
fed the same table, so three stores and three coordinators made six late domains, which meant congestion, in which the router asks nobody else.
A worker that is in trouble itself no longer blames the network, and a node that has been late for 5 s counts as gone rather than slow.


## Three tests that failed now and then

| Test | Guess | Cause |
|---|---|---|
| Month end counted some 15 takeovers | Late standbys | Right. In 4 of 48 starved set-ups, with no load yet, 2 to 9 leases rose after the first count; where the counters caught them, all were repairs. A lease goes ahead without a standby that is 50 ms late, and is renewed at once. The count now waits until every lease has its standbys. A longer grace would only make it rarer, and would lengthen moves |
| Rebuilding with a new secret hung, 1 run in 48 | A stuck coordinator, or a port | Neither. The test rewrote the shared secret's file while nodes were starting, and two read it empty and ended |
| Adding a group of stores failed | The test is hasty | So is an operator. `AddGroup` now waits for a store that listens but is still opening its directory |
