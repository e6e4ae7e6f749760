# A subquery in a concurrent write to a temporary table takes another's rowid, with no conflict

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model).

**The promise.** "If a transaction's rowid does commit out of order, a subquery inside one of its writes, such as `(SELECT max(id) FROM entries)`, must give what it first gave, or that is a conflict too."

**Steps.**

1. On a stream, `CREATE TEMP TABLE mine(id)`, `BEGIN CONCURRENT`, insert an entry, and `INSERT INTO mine SELECT max(id) FROM entries`.
2. Another client inserts an entry.
3. The `COMMIT` succeeds, and `mine` has the other client's id.

**Control.** If `mine` is an ordinary table, the `COMMIT` gets `SQLITE_BUSY`.

**Cause.** `machine.wrote` in internal/worker/engine/sqlite/core/chance.go reports only writes to the main database, so the two runs' hashes agree.

**Fix.** Writes to temporary tables are hashed too. The `max(id)` itself is now [a conflict wherever it stands](hot-select-reads-anothers-rowid.md). It cost nothing more.

**Tests.** `TestAnOvertakenTransactionCantGoByTheOrderOfRowIDs`, and `TestTransactionsWithNewRowIDsAreSerializable`.
