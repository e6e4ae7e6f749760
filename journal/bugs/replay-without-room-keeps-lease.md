# A worker with no room to replay a tenant's log keeps the tenant, and never serves it

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Under one fault and no overload, SQL is answered in 10 s, apart from its own run time, and every tenant is served again in 10 s.
- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.

## How it showed

The writer has more `--memory` and `--cache-disk` than its standbys, as on a larger machine. Forty small UPDATEs change 160 MB of pages, with too little log for a checkpoint. The writer is killed, and is back in 3 s. Every request then gets 429, "replay its log: ... no room for more unsaved pages", or 503, for as long as it was watched, over a minute. A move to the old writer gets 429, and so does a sleep. The status says "All is well". 3 runs of 3. The control, with equal workers, serves in 3 s.

## Cause

A replay holds every changed page at once (internal/worker/pages/replay.go), and can't checkpoint midway. Checkpoints count log bytes, or the writer's own room. After a failed open the tenure stays (internal/worker/tenant/tenant.go), and a move, sleep or drain must open it first.

## A right result

The tenant is served: the replay stores pages as it goes, or the worker gives the tenant up.

## Of the same kind

A standby whose disk is full, and so spills nothing. Any other lasting error of an open.

The expected failure [`replay_without_room_keeps_lease.py`](../../openbugs/cases/replay_without_room_keeps_lease.py) shows it.
