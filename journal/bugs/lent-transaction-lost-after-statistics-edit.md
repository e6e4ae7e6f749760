# After a write to `sqlite_stat1`, a lent transaction's two runs got different plans

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** An application updated `sqlite_stat1`. A later transaction at a standby had a query whose order of rows depended on its plan, and its `COMMIT` got `STREAM_EXPIRED`.

**Cause.** A connection keeps a table's statistics until the tenant gets a new catalog, and only a definition made one.

**Fix.** A statement that writes to the statistics' tables, by itself or through a trigger, counts as a change of the schema, and only the writer runs it. So such an edit takes effect when it commits, with no `ANALYZE sqlite_schema`.

By reading, a request on a snapshot from just before such a commit, or an `ANALYZE`, could still give its connection the old statistics under the new catalog. Nobody has shown it.

**Test.** `TestBothRunsPlanByStatisticsThatWereEdited`.
