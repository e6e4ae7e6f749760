# After a clean stop, workers that start without coordinators take each other for drained

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it. It breaks these promises: a dead coordinator holds up no commit, and restarts go on while all coordinators are down. Nothing is lost.

## How it shows

All three workers get SIGTERM together, and are started again while the coordinators are down. All are ready, and serve. But each lists the others as `drained`, and no tenant gets a standby.
So every commit waits for a checkpoint and every read for storage, until the coordinators return. Restarting a worker again doesn't mend its view.

It showed in 2 of 2 runs of its case, and in one other. After SIGKILL, or after stops one at a time, every tenant has two standbys.

## Cause

A stopping worker announces that it is draining, and then drained. The others save that in their cached views. Without coordinators, `meetPeers` (`internal/cluster/meet.go`) asks only nodes that are
unknown or down, and `Member.Up` counts a drained one as up. `newFleet` and `eligible` then pass it over.

## Of the same kind

The other way round, a worker that got SIGTERM while the coordinators were down couldn't tell the others that it drained. They kept it as a standby, so each such stop took the full 25 s. No request failed.

## The fix

A worker that starts takes those that its cache calls draining or drained for up, as it would after a kill. The operator's wishes come from the cluster record, and still hold.
Without coordinators, a node whose own state changes tells all that are connected to it, and each [asks a few again](standbys-that-never-met.md) twice a second.

The case then saw all as up, and two standbys for each tenant. `TestACacheDoesNotKeepAStoppedWorkerDrained` and `TestANodeWithNoCoordinatorTellsThoseThatItAsksOfItself` fail without it.
It costs one call to each connected node for a change of state, only while the coordinators are down.
