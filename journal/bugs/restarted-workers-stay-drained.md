# After a clean stop, workers that start without coordinators take each other for drained

Status: open

An independent tester (a model) found it. It breaks these promises: a dead coordinator holds up no commit, and restarts go on while all coordinators are down. Nothing is lost.

## How it shows

All three workers get SIGTERM together, and are started again while the coordinators are down. All are ready, and serve. But each lists the others as `drained`, and no tenant gets a standby.
So every commit waits for a checkpoint and every read for storage, until the coordinators return. Restarting a worker again doesn't mend its view.

It showed in 2 of 2 runs of [the case](../../openbugs/cases/restarted_workers_stay_drained.py), and in one other. After SIGKILL, or after stops one at a time, every tenant has two standbys.

## Cause

A stopping worker announces that it is draining, and then drained. The others save that in their cached views. Without coordinators, `meetPeers` (`internal/cluster/meet.go`) asks only nodes that are
unknown or down, and `Member.Up` counts a drained one as up. `newFleet` and `eligible` then pass it over.

## A right result

A worker that has restarted is known as it is now, and tenants get their standbys.

## Of the same kind

The other way round, a worker that gets SIGTERM while the coordinators are down can't tell the others that it drains. They keep it as a standby, so each such stop took the full 25 s. No request failed.
