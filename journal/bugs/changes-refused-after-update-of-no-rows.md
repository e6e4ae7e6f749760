# changes() is refused after an UPDATE of no rows

Status: fixed
Area: sql
Severity: minor

An independent tester (a model) found it, before any release had it. On one stream, an `UPDATE` matched no row, and `SELECT changes()` with a close got `SQLITE_MISUSE` in place of 0.

**Cause** [The guard](lone-last-insert-rowid-is-zero.md) took a stream that had changed no row for one that had never written.

**The fix** With a baton, it refuses only `last_insert_rowid()`. `TestARequestCannotAskAboutTheWriteOfAClosedStream` shows it.
