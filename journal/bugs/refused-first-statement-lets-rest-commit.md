# If a transaction's first statement can't be sent, the rest commits without it

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The `sqlite3` program ran a transfer while its proxy restarted. The debit failed, and the credit committed.

**Cause.** The SQLite library sends a plain `BEGIN` with the next statement. If that request failed, the one after it began the transaction afresh.

**Fix.** [The library now follows the transaction itself](../library-failures.md#transactions), which can be lost from its `BEGIN` on. `TestEachFrameworkBearsAFaultAtEachRequest` shows it.
