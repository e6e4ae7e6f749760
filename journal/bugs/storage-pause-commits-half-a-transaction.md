# A statement that outlasts a pause of storage rolls its transaction back silently, and the rest commits

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Half a transaction never commits"

**How it showed.** A transaction debits one account. All stores pause for 10 s. The transaction sends `PRAGMA quick_check(notes)`, where `notes` is an FTS5 table that the writer hasn't read yet. After 10 s that gets `ok`, with a baton. The credit that follows commits by itself, COMMIT says "no transaction is active", and the books have 1000 and 1100. 3 of 3 runs. `SELECT count(*) FROM pragma_table_info('accounts'), notes` does the same. The control pauses for 3 s, and gets 900 and 1100.

**Cause.** Compiling the statement connects the virtual table, which reads a page. That fails after 8 s, and `Conn.abort` sets `broken` and `cause`. The statement has marked the connection, so `prepare` (`internal/worker/engine/sqlite/stmt.go`) clears `cause` and compiles again, which succeeds once storage is back. `Conn.run` and `execute` then return the nil `cause` of a broken connection as success. `afterCall` (`internal/worker/engine/statement.go`) closes the connection, and sets `r.lost = failed`, which is false.

**Of the same kind.** `declareVirtualTable` (`sqlite/dump.go`) clears `cause` too. `describe` goes through the same `prepare` and `afterCall`. `AlterColumn` can set `broken` and return nil.

**Fix.** A call on a broken connection never returns success, and such a connection compiles nothing again. Apart from that, closing a connection in a transaction always loses it, whatever the statement returned.

**Test.** `TestAStatementFailsWhicheverOfItsReadsDoes`.
