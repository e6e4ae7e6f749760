# While one group of stores is down, tenants of a healthy group get 429 from a log that is under half live

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- With storage down, open tenants commit until the log is full, then get 429.

## How it showed

There are two groups of stores, and workers with disks of 1 GiB, so logs of 128 MiB. Two stores of the second group are killed. Its tenants write 52 MB, and go quiet. Tenants of the first group then write about 6 MB a second, and their checkpoints succeed. Yet 2 to 18% of their writes get 429, "the log's backlog is full", again and again. 3 runs of 3. The control restarts the stores first, and none of 10,035 writes is refused.

## Cause

Records that can't be checkpointed are moved to the log's end only once they are three quarters of the log old, and each review starts only about 4 MiB of such moves (internal/worker/replication/protocol/logbook.go). The log's front stays pinned meanwhile, so it reaches its limit with mostly dead entries.

## A right result

Tenants of a healthy group go on committing while the live records fit.

## Of the same kind

Any tenant whose checkpoints keep failing pins the log in that way.

## Fix

The slow pace was only half of it. Whole replicas were moved, one after another, and their records lie interleaved. So the front was freed only after the last one, and all the copies needed room beside their originals.

A log that is over eleven sixteenths full, with an eighth of its limit dead, now moves a slice of its front at a time, whoever that belongs to. It goes on at the next tick once that slice is released, and waits while the disk is behind.
So live records may fill about three quarters of the limit, where moves used to stop at a half. In the case above, none of 13,950 writes is refused.

A tester had also seen 429 from a log of 128 MiB after power cuts, with storage up. A start skipped all the segments that lay ready, up to nine of 16 MiB, and they counted toward the limit until the replicas before them were gone.
It now removes them, and skips only the rest of one segment. With such logs under load, through twelve kills of one worker or of all, no write of 13,462 got 429.

**Cost.** While 60% of the log can't be checkpointed, each byte that the others commit is written up to six times.

**Tests.** `TestRecordsThatCannotBeCheckpointedLeaveRoomForOthers` in `worker/replication/protocol`, and `TestARestartSkipsNoSegment` in `worker/replication/wal`.
