# If the day's first run misses a tenant, nothing is pruned that day

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Pruning keeps the last snapshot of 7 days, each whole. A deleted tenant goes in 8 days, or at once with `--keep-days 0`.

## How it showed

A place has snapshots of 12 earlier days, which the script writes itself. Today's first run can't read one tenant, saves its snapshot and fails. Two more runs succeed. All 12 old snapshots are still there. Seen in 4 of 4 runs. In the control no tenant is missed, and 7 are left.

## Cause

cmd/paddock/backup.go returns before `pruneIfDue` when a tenant was missed, though the snapshot was saved. `Due` (internal/backup/prune.go) is true only for a day's first snapshot, so later runs don't make up for it. So a tenant that stays unreadable stops pruning for good: the place grows, and keeps every deleted tenant.

## A right result

Pruning follows any run that saved a snapshot, or the next run does what is overdue.

## Of the same kind

From the code: a run that is stopped after its snapshot, or whose prune fails, or whose last call to the cluster fails (pass.go).

The expected failure [`missed_tenant_stops_pruning.py`](../../openbugs/cases/missed_tenant_stops_pruning.py) shows it.
