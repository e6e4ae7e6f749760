# An FTS5 setting that was rolled back orders the searches of later streams

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "All that a 200 reflects is durable." "No read shows a commit that later disappears."

**How it showed.** One stream sends `BEGIN`, `INSERT INTO docs(docs, rank) VALUES ('rank', 'bm25(100.0, 1.0)')`, `ROLLBACK` and `close`. `docs_config` has no rank. Searches on new streams then order by the abandoned weights: `ORDER BY rank LIMIT 1` gives row 1, where it gave row 2 before. 5 tenants of 5, in 3 runs of 3. In SQLite only the connection that rolled back is affected.

**Cause.** FTS5 keeps the setting in memory. internal/worker/engine/sqlite/sandbox.go notes that, "even if it was rolled back". But fulltext.go reads the note only after conn.go has seen other pages. A connection that returns to the same tenant at the same txid is never checked, and its own commits keep it so.

**Of the same kind.** `secure-delete`, which FTS5 doesn't reset either (not run). No other tenant was affected.

**Fix.** A connection on which FTS5 has written a setting is closed when its stream lets go of it.

**Test.** `TestARankThatWasRolledBackServesNoLaterStream`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
