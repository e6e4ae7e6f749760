# A worker whose disk hangs stays ready, and leaves requests unanswered

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- `/readyz` fails while a worker drains, is slow, is on wrong storage or knows no peers. `/healthz` stays 200.
- `status --wait` fails while a worker is down or slow, a migration stuck or a backup overdue.

## How it showed

One worker's file system is frozen. Its tenant fails over, as it should. A minute later its `/readyz` is still 200, it is listed as `up`, and the status says "All is well". So a load balancer goes on using it. A read of 400 KB and a write of 400 KB through it get no answer in 30 s. 3 runs of 3. The control freezes nothing.

## Cause

The worker knows (`StalledLog`, internal/worker/replication/protocol/node.go), but only its heartbeats say so. `ready` and `load` ignore it (internal/worker/cluster.go). Slowness is judged from fsyncs that end (replication/wal/flush.go). Bodies over 64 KiB and answers over 256 KiB pass through that disk with no deadline (front/httpapi/spool.go).

## A right result

`/readyz` fails, and the status names the worker. Or its requests are answered in 10 s.

## Of the same kind

`redundant-with-hung-store-disk`.

## The fix

Each worker [probes its disk](../full-disks.md#who-gives-up-tenants). Once a probe has failed, or has taken 5 s, `/readyz` fails and the status names it. With a hung disk it refuses large bodies at once, and sends large answers from memory.
`TestAWorkerWhoseDiskHangsIsNotReady` shows it. The cost is one small fsync every two seconds.
