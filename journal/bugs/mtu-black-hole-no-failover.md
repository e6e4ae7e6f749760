# A writer whose link drops only large packets is never replaced

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.
- A client that never retries sees no error on a one-request transaction, unless its own worker failed.

## How it showed

Packets over 1,400 bytes between worker-0 and the other nodes are dropped, as with a wrong MTU. Its tenant is sent INSERTs of 3 KB through the healthy worker-1. Each gets 504, for all of 45 s, and worker-0 stays the writer. Seen in 2 of 2 runs. The control drops all its packets, and the tenant fails over.

## Cause

Heartbeats are small, and have their own connection, so they pass. `judge` (`internal/worker/replication/protocol/policy.go`) leaves any writer that isn't down or orphaned. A stuck connection is only replaced (`internal/base/peer/liveness.go`), and that never counts against the worker.

## A right result

A writer that can't get its records to any standby loses its tenants within 10 s.

The expected failure [`mtu_black_hole_no_failover.py`](../../openbugs/cases/mtu_black_hole_no_failover.py) shows it.
