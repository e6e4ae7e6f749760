# A lone insert that gave up waiting for its rowids waited again, without end

Status: fixed
Area: transactions
Severity: outage

**Found** by an independent tester (a model), before any release. Beside a concurrent transaction's `INSERT ... SELECT` of 19 s, a lone `INSERT` took 18.6 s, where the manual says that it
fails with `SQLITE_BUSY` after 5. It held the write turn for most of that time.

**Cause** The wait failed inside a callback that can't return an error, so it marked the connection as broken. A short statement reaches its commit before SQLite next asks whether to go on.
A failure after a commit to the draft counts as the attempt's, not the statement's, so the request was tried again. The test had accepted that outcome too.

**Fix** A broken connection writes no page, so the statement fails before its commit. `TestAStatementGivesUpWaitingForItsRowIDs` now accepts only `SQLITE_BUSY`.
