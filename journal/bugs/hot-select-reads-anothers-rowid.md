# With `--concurrent`, a transaction that reads back its own new id gets another's, and commits

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model).

**The promise.** Concurrent transactions "are serializable, in the order of their commits", and one that reads what another changes conflicts.

**Steps.** Set `paddock tenant limits acme --concurrent`. Four clients each run this 50 times, a statement a request, with no fault. It is right in SQLite.

```sql
BEGIN IMMEDIATE;
INSERT INTO entries(who) VALUES (?);
SELECT max(id) FROM entries;         -- or ORDER BY id DESC LIMIT 1
INSERT INTO lines VALUES (?, ?);     -- with that id
COMMIT;
```

The first 5 to 8 overlaps conflict, as they should. After that nothing fails, and 31 to 33 of about 195 committed lines belong to another client's entry, in 3 runs of 3. No serial order gives that.

**Control.** Without the setting, 200 commit, and none is astray.

**Cause.** The conflicts are blamed on the SELECT, which becomes hot. A transaction then catches up just before it, in internal/worker/engine/catchup.go: the INSERT runs again with its reserved rowid, below one that has committed
meanwhile, and the SELECT has its first run on those pages. `checkOrder` guards this state (`tx.disorder`) only for a write with a subquery, and lets a query through. Any other early catch-up does the same: another hot statement,
a schema statement, or a full transcript.

**Of the same kind.** Comparing two runs is blind where both are wrong. `WHERE id < new.id` skips the higher row of a transaction that committed first, so two entries name the same predecessor. `ORDER BY id LIMIT 1` tells two transactions that each came first.
A statement that failed was not checked at all.

**Fix.** sqlite/core/order.go notes each b-tree that a transaction adds to while it catches up, and afterwards. Once a rowid is out of order, putting a cursor at an end of one or at a bound of a range is a conflict, whatever the statement, with or without a first run.
A search for equal keys goes through its entries first, and is a conflict only if one may be the new row of another transaction. A `SELECT` from a virtual table or `sqlite_sequence`, which those hooks cannot follow, is one too.
No row leaves in the write turn, so none does before the check. The conflict is blamed on the INSERT, which then becomes hot and takes the turn: the case now has 7 conflicts in 200.

**Rejected.** Refusing every query after an early catch-up would fail an ORM that reads back its row by id. Judging a statement by its program cannot tell `WHERE entry = ?` with its own id from `WHERE account = ? LIMIT 1`.

**Cost.** An overtaken transaction that scans a table which it has added to now conflicts even if the order made no difference, as in a search of a column with no index. A hash for each index entry of a concurrent commit, and a call for each search.
What stays is what a sequence has, and the manual says: ids that are compared as plain numbers, as in `SET last = max(last, ?)`, do not tell the order of commits.

**Tests.** `TestTransactionsWithNewRowIDsAreSerializable` compares with plain SQLite, which numbers the rows in order. Also `TestAnOvertakenTransactionCantGoByTheOrderOfRowIDs`, `TestAnOvertakenTransactionCanLookUpItsRows` and `TestClientsThatReadBackTheHighestIDGetTheirOwn`.
