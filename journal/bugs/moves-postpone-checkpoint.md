# Each move restarts the checkpoint timer, so a commit may never reach storage

Status: fixed
Area: replication
Severity: minor

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A commit reaches storage within 1.5 times `--checkpoint-after` (10 minutes).

## How it showed

With `--checkpoint-after 10s`, a tenant commits 20 KB, and is moved every 3 s. After 60 s and 20 moves, the bucket has no new file of it. Seen in 2 of 2 runs. The control makes no move, and the file comes within 15 s.

## Cause

A new writer draws a whole new delay for the log that it inherits (`internal/worker/tenant/tenant.go`, `internal/worker/tenant/checkpoint.go`). A move checkpoints only a log over 128 KiB (`internal/worker/tenant/move.go`).

## A right result

The delay counts from the oldest commit that isn't stored, whoever wrote it.

## Of the same kind

Failovers take the same path. By the code, one move is enough to reach 3 times the setting.

## The fix

A writer that inherits a log reads the date of its first record, and counts the delay from that (`dateBacklog`). If the record has no date, the last checkpoint's stands in, and a date in doubt counts as the earliest.
Going by the last checkpoint alone was rejected: every tenant that had woken from a long sleep would be due at once after a failover.

It costs one read of the log for each tenant after a takeover, as background work. `TestMovesDoNotPutOffACheckpoint` shows it.
