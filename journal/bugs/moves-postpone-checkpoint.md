# Each move restarts the checkpoint timer, so a commit may never reach storage

Status: open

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

The expected failure [`moves_postpone_checkpoint.py`](../../openbugs/cases/moves_postpone_checkpoint.py) shows it.
