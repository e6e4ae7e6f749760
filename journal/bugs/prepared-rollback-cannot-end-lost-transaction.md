# A prepared ROLLBACK can't end a lost transaction

Status: fixed
Area: transactions
Severity: outage

An independent tester (a model) found it. In a lost transaction, `prepare("ROLLBACK").run()` was told to send `ROLLBACK`. On an embedded replica, `rollback()` threw, and the client hung after a failed `migrate()`.

**Cause** Those clients send `describe` first, which a lost transaction refused for any text.

**The fix** The writer, and whoever answers in its place, describe a `ROLLBACK` without SQLite. `TestTheRollbackOfALostTransactionCanBePrepared` shows it.
