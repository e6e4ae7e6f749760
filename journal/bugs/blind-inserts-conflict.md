# Blind inserts and increments conflict when their table has an ordinary trigger

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Blind increments and inserts don't conflict; a changed read does. `random()` and the time repeat at COMMIT.

## How it showed

Two `BEGIN CONCURRENT` transactions send the same writes and read nothing. The later one commits first. The other then gets `SQLITE_BUSY`, with any of these:

- two INSERTs into a table with the usual FTS5 trigger;
- one `INSERT … VALUES (1), (2)`, with a trigger that counts rows;
- an INSERT and `SET n = n + 1`, with a `SELECT RAISE(…) WHERE` guard that never fires.

15 pairs of 15, in 3 runs of 3. None conflicts if they commit in their first order. No ORM retries by itself.

## Cause

internal/worker/engine/sqlite/sandbox.go takes any SELECT for a subquery: FTS5's own, a list of VALUES, or a RAISE. catchup.go then compares all that the statement wrote, counters and FTS5's segments included.

## A right result

Both commit.

## Of the same kind

Single inserts into an R*Tree.

The expected failure [`blind_inserts_conflict.py`](../../openbugs/cases/blind_inserts_conflict.py) shows it.
