# The coordinator, and who counts as down

## The problem

Workers need to know which nodes exist, where, and which are up. That must not become a thing that commits wait for,
a member with an old or empty disk must not vote, and 1,000 workers must start within a minute.

## A coordinator keeps nothing

| Option | Against |
|---|---|
| Keep etcd's disk, and rejoin as a learner if it is empty | An old disk looks like a good one. Lost quorum, a corrupt file and a new address each need their own procedure |
| **Throw the disk away at every start** | Restarting two of three at once loses the quorum, and every node registers again |

We chose the second, and built no other. The operator's wishes are in the cluster record, in storage, so etcd holds only
what nodes will say again. A starting coordinator asks the others over the peer transport. If a cluster serves, it joins
as a learner. If a majority is waiting, the first by name founds a new one. Bad timing can make two clusters, which risks
no data, and the weaker dissolves. As nothing is ever read back, etcd runs without fsync.

In two runs of 25 rounds, each killing or pausing one to three coordinators for up to 9 s, the cluster formed again every
time, and the worker that we watched never saw another as down.

## Loads don't go through etcd

The plan was for each node to write its load to etcd every two seconds: 500 Raft writes a second for 1,000 workers,
whether or not anyone looks. Now whoever wants the loads asks the nodes. For 1,000 that takes about 0.15 s of CPU, on all
of them together, and 1 s the first time, for the handshakes. The figures are fresh, and come with the coordinators down.

## Sessions

A node talks to one etcd server at a time, and takes its lease and its place in the watch along when it changes server.
Registering afresh at each failure would send every node an event for every other.

An expired session counts after two more seconds, which is longer than the gap between renewals. So when sessions expire
for one cause, all have done so before any counts. If they are half the cluster or more, the coordinator is the likelier
culprit, and they get 30 s. Failover doesn't wait for any of this: standbys have their own heartbeats.

## What grew with the number of nodes

**Forming under a stampede.** `paddock dev --workers 100` took 10 s, and with 300 workers on 12 shared cores, 100 s.
The founder admitted nodes at once, and was then too busy to bring its learners up to date. They timed out, threw their
work away and began again. Also, two joining at once made Raft drop one's proposal, which etcd notices after 7 s. Now
coordinators join one at a time, and admit nodes only once all have joined, or after 5 s. The same starts take 2.6 s and
5.6 s. Our wrong guess was that short timeouts are harmless where starting afresh is cheap.

**gRPC through `net/http`.** With TLS on one port, etcd serves gRPC through Go's HTTP server. Giving HTTP a port of its
own took the three coordinators from 0.35 to 0.26 cores at 1,000 sessions (one run each).

**The watch.** Every node hears of every other, so a start of 1,000 is a million events. Measured with 1,000 sessions
from one process against three real coordinators of two threads each, on a busy machine, in two runs:

| | Time | Coordinators' CPU, all three |
|---|---|---|
| Start, until every node sees all | 4.1–5.2 s | 11–13 s |
| Steady | | 0.55–0.7 cores |
| All three killed, and started 3 s later | 6.7–7.9 s | 11–12 s |

They held up to 820 MB between them. This is quadratic: at about 5,000 nodes, a start would need snapshots in place of events.

**Renewals at a follower.** etcd passes each on to its leader over a new TLS connection: 440 handshakes a second at 1,000 nodes. We tried having
every node attend the leader ("Try keeping every session at the coordinators' leader"). Two runs each, in turn, as above:

| Sessions are | Steady, cores of each coordinator | A start, CPU-seconds of each |
|---|---|---|
| Spread | 0.24, 0.20, 0.19; 0.19, 0.18, 0.17 | 6.1, 5.5, 5.5; 4.7, 4.9, 4.3 |
| At the leader | 0.22, 0.02, 0.02; 0.25, 0.02, 0.02 | 7.8, 0.9, 1.1; 7.9, 0.9, 1.2 |

That halves the total, but the busiest coordinator gains nothing, takes half as long again over a burst of news, and its loss would move every session at once. They stay spread.

**Idle workers.** With 3 workers or 300, an idle one holds 11 MB and uses 18 to 35 thousandths of a core, depending on
how busy the machine is. That is wake-ups: 75 heartbeats a second each way, and the protocol's tick. It doesn't grow
with the cluster, but 1,000 idle workers need about 20 cores.
