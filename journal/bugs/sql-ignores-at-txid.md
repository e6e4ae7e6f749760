# SQL with ?at_txid= answers with today's data

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it. An export takes `at_txid` and `at_time`, so it added one to a URL for SQL, and got the present rows with no error.

**Cause** Paths for SQL ignored their query, where all other calls refuse a parameter that they don't know.

**The fix** Workers and proxies refuse any parameter on a pipeline, a cursor or a WebSocket, and point to `paddock tenant fork`. A proxy of 0.5.0 drops the query before a worker sees it, so upgrade proxies too.

**Test** `TestAURLForSQLTakesNoParameters`.
