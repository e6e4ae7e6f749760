# A writer whose link drops only large packets is never replaced

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.
- A client that never retries sees no error on a one-request transaction, unless its own worker failed.

## How it showed

Packets over 1,400 bytes between worker-0 and the other nodes are dropped, as with a wrong MTU. Its tenant is sent INSERTs of 3 KB through the healthy worker-1. Each gets 504, for all of 45 s, and worker-0 stays the writer. Seen in 2 of 2 runs. The control drops all its packets, and the tenant fails over.

## Cause

Heartbeats are small, and have their own connection, so they pass. `judge` (`internal/worker/replication/protocol/policy.go`) leaves any writer that isn't down or orphaned. A stuck connection is only replaced (`internal/base/peer/liveness.go`), and that never counts against the worker.

## The fix

At a sign of trouble, heartbeats queue behind 9 KB of padding on their own connection, and so pass only where records would. The signs are a connection to that peer that has been stuck for a second,
and a heartbeat that accuses someone or says "unable". The second spreads the test to the writer's other standby, whose word a takeover needs. From there it is an ordinary failover.

- The first plan was to stop a writer whose answers have waited 5 s. But a large request may never reach that writer, and in an overload every writer would stop.
- Padding every heartbeat would cost 36 KB a second for each partner. As it is, a healthy link gets padding only when a partnership begins.
- At first a connection was padded at most every 5 s, and a failover just after a start took over 8 s. Each new doubt is now padded at once.

`TestHeartbeatsStopOnALinkThatDropsLargePackets` shows it.
