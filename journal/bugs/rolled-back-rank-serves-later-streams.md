# An FTS5 setting that was rolled back orders the searches of later streams

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- All that a 200 reflects is durable. No SQL error, fork or export shows a commit that disappears.
- Triggers, views, savepoints, JSON, FTS5, R*Tree, VACUUM, ANALYZE and dumps work. Foreign keys are on. PRAGMAs act as tabled.

## How it showed

One stream sends `BEGIN`, `INSERT INTO docs(docs, rank) VALUES ('rank', 'bm25(100.0, 1.0)')`, `ROLLBACK` and `close`. `docs_config` has no rank. Searches on new streams then order by the abandoned weights: `ORDER BY rank LIMIT 1` gives row 1, where it gave row 2 before. 5 tenants of 5, in 3 runs of 3. In SQLite only the connection that rolled back is affected.

## Cause

FTS5 keeps the setting in memory. internal/worker/engine/sqlite/sandbox.go notes that, "even if it was rolled back". But fulltext.go reads the note only after conn.go has seen other pages. A connection that returns to the same tenant at the same txid is never checked, and its own commits keep it so.

## A right result

Later streams rank by the stored settings.

## Of the same kind

`secure-delete`, which FTS5 doesn't reset either (not run). No other tenant was affected.

The expected failure [`rolled_back_rank_serves_later_streams.py`](../../openbugs/cases/rolled_back_rank_serves_later_streams.py) shows it.
