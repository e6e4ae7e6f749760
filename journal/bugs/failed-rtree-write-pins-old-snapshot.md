# After a failed R*Tree write, a stream outside any transaction reads old data, and can't write

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A request sees every write acknowledged before it was sent.
- Triggers, views, savepoints, JSON, FTS5, R*Tree, VACUUM, ANALYZE and dumps work. Foreign keys are on. PRAGMAs act as tabled.

## How it showed

A stream has stored 10 KB of SQL. Its INSERT of two R*Tree rows fails on the second. Another stream's UPDATE of another table is acknowledged. The first stream's next SELECT returns the value from before. If it writes instead, it gets `SQLITE_BUSY`, 5 times of 5, with no transaction to roll back.

Without stored SQL: a concurrent transaction writes to an R*Tree. One request then sends a failing `INSERT OR ROLLBACK`, `ROLLBACK` and a SELECT, which misses an acknowledged write.

All in 3 runs of 3. With an ordinary table, all are right.

## Cause

When a statement rolls back by itself while the R*Tree has a node open, SQLite keeps its read lock until the next statement ends. internal/worker/engine/attach.go takes that lock for a transaction that has read, and keeps the snapshot. park.go then keeps the connection too.

## A right result

Outside a transaction, each request reads the latest commit.

## Of the same kind

A `BEGIN` that follows the failure in its request inherits the snapshot (seen once).

The expected failure [`failed_rtree_write_pins_old_snapshot.py`](../../openbugs/cases/failed_rtree_write_pins_old_snapshot.py) shows it.
