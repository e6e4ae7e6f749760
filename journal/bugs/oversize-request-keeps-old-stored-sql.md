# After a request that was too large, an id of stored SQL runs its earlier text

Status: open

**Found by** an independent tester (a model).

**The promise.** "Any stream is closed if a request that changes its stored SQL is refused inside a transaction."

**How it showed.** In every run. A stream stores a `DELETE` as 1, and begins a transaction. Its next request closes 1, stores a `SELECT` as 1, and has a statement of 33 MiB. All three get `STREAM_EXPIRED`. After `ROLLBACK` the stream goes on, and id 1 runs the `DELETE`. 0.2.0 answers `SQL_NOT_FOUND`. It takes a client that keeps its stream, and overlooks the error of its `store_sql`.

**Cause.** A transaction's baton now carries its stored SQL. The [earlier fix](refused-store-sql-runs-old-text.md) marks the baton as spoilt only in `standIn.requests` (internal/base/hrana/abort.go). A body that is too large or isn't valid goes to `unread`, which doesn't.

**What would be right.** A body that wasn't read spoils a baton that has stored SQL, or the manual names this exception.

**Test.** None yet.
