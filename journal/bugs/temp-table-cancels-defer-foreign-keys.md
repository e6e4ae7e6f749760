# On a stream with a temporary table, `PRAGMA defer_foreign_keys` before BEGIN does nothing

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Triggers, views, savepoints, JSON, FTS5, R*Tree, VACUUM, ANALYZE and dumps work. Foreign keys are on. PRAGMAs act as tabled.

## How it showed

One request sends `PRAGMA defer_foreign_keys = ON`, `BEGIN`, a child row, its parent, and `COMMIT`. If the stream has ever made a temporary table, the child gets `FOREIGN KEY constraint failed`. 3 runs of 3. Without the table it commits, as it does in SQLite either way.

## Cause

After every statement but a query, internal/worker/engine/sqlite/execute.go runs a SELECT of its own on the temporary schema. Outside a transaction that SELECT commits, and SQLite turns the setting off at each commit.

## A right result

Both rows commit.

## Of the same kind

Any query between the PRAGMA and `BEGIN` ends the setting too. SQLite does the same, but the manual says that it lasts for the request.

The expected failure [`temp_table_cancels_defer_foreign_keys.py`](../../openbugs/cases/temp_table_cancels_defer_foreign_keys.py) shows it.
