# A stream that loses a transaction also loses its stored SQL, and goes on

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Outside a transaction a stream never expires, and keeps its rowid, change counts, PRAGMAs and 8 KiB of stored SQL"

**How it showed.** A stream stores a short INSERT with `store_sql`. It then begins a transaction, and is silent for 5 s while another writer waits. `ROLLBACK` succeeds, and the stream gets a new baton. But running the transaction again, as docs/applications/sql.md says to, gets "SQL_NOT_FOUND: no SQL is stored as 1 on this stream". 3 of 3 runs. If the transaction isn't lost, the text stays.

**Cause.** internal/worker/engine/park.go leaves the stored SQL out of the baton while the writer holds the stream, as it does in any transaction. When the held stream is gone, internal/worker/engine/resume.go notes lost temporary tables, but not lost SQL.

**Of the same kind.** By reading: a transaction lost to a move, a failover or a refusal (internal/worker/engine/baton.go).

**Fix.** Every baton carries stored SQL up to 8 KiB, so those of transactions grow by that much. With more, the stream outlasts its transaction at the writer, and is closed if the writer has lost it.

**Test.** `TestALostTransactionLeavesItsStreamAllThatABatonCarries` and `TestMuchStoredSQLOutlastsALostTransactionButNotItsWriter`.
