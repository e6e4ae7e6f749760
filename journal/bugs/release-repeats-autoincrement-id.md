# After a nested transaction's RELEASE, a concurrent transaction gets the same rowid, even with AUTOINCREMENT

Status: fixed
Area: transactions
Severity: wrong

Found by an independent tester (a model), whose load had conflicts among blind inserts with no fault.

**Promise** "`AUTOINCREMENT` never gives an id twice", and two transactions that insert into one table don't conflict.

**Steps** These are requests of their own, as an ORM's nested transaction sends them. No key is needed, and it shows at the writer, through another worker and through the proxy.

1. A sends `BEGIN IMMEDIATE`, `SAVEPOINT nested`, an INSERT that gets the id 2, and `RELEASE nested`.
2. B sends `BEGIN CONCURRENT`, and an INSERT into that table. It gets the id 2 as well.
3. A commits. Somebody deletes that row.
4. B commits, so two committed rows have had the id 2. Every run shows it.

Without the deletion, B gets `SQLITE_BUSY`. With a quarter of the transactions nested, that hit 23 of about 2,460, and none of 3,028 with no nesting.

**Control** Without the `RELEASE`, B gets the id 3.

**Cause** A request with a `RELEASE` gets a receipt, which takes a txid while the transaction's rows are still uncommitted. `rowIDs.reserve` in internal/worker/engine/rowids.go takes any snapshot
later than `written.after` to have the row. B's is later, and lacks it.

**Fix** [An earlier fix](uncommitted-schema-statement-reuses-id.md) had mended this for rows with explicit ids, and missed the ordinary ones. Both now use one type, `marks`, in which a row counts as committed only once the write turn is next found with nothing drafted.
No txid from the time of an insert is kept any more.

**Cost** If a transaction inserts a row and deletes it, and a concurrent one is the next to write, its id has a gap.

**Test** `TestBlindInsertsGetDistinctIDs`, beside a writer whose `RELEASE` has taken a txid.
