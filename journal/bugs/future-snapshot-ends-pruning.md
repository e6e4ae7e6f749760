# One run with a clock that is ahead stops pruning until that date

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Pruning keeps the last snapshot of 7 days, each whole. A deleted tenant goes in 8 days, or at once with `--keep-days 0`.

## How it showed

A place has snapshots of 12 earlier days, and one dated a year ahead, as a run with a wrong clock leaves it. The script writes these itself. Today's runs, with a right clock, exit 0 with no warning. Their ids are in next year, and all 12 old snapshots stay. Seen in 3 of 3 runs. In the control that snapshot is dated yesterday, and 6 of the 12 stay.

## Cause

internal/backup/pass.go gives each run the last id plus 1 ms, so all runs of the coming year fall on one day. `Due` (prune.go) and `kept` (prune.go) take the day from the id. So no run prunes. From the code, `backup prune` then deletes every snapshot since the jump but the latest, and keeps the 7 from before it, with their deleted tenants.

## A right result

Days are counted by each snapshot's own time, or the run fails and names the snapshot from the future.

The expected failure [`future_snapshot_ends_pruning.py`](../../openbugs/cases/future_snapshot_ends_pruning.py) shows it.
