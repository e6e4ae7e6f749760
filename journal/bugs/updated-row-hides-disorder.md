# An overtaken transaction that has updated the other's new row goes by the order of rowids, and commits

Status: fixed
Area: transactions
Severity: wrong

Found by an independent tester (a model), who compared random pairs of concurrent transactions with plain SQLite.

**Promise** Concurrent transactions are serializable in the order of their commits. Once a rowid is out of order, "a search of such a table's index that finds another transaction's new row" is a conflict.

**Steps** `prices` has an index on `(item, current)`. Two clients run this side by side, and the one that inserted second commits first. There is no fault.

```sql
BEGIN CONCURRENT;
UPDATE prices SET current = 0 WHERE item = 7 AND current = 1;
INSERT INTO prices(item, name, current) VALUES (7, ?1, 1);
UPDATE prices SET replaced_by = coalesce(replaced_by, ?1) WHERE item = 7 AND id < last_insert_rowid();
COMMIT;
```

Both commit, and the first committer's price is neither current nor replaced. No serial order gives that. Every run shows it.
With `--concurrent` and `BEGIN IMMEDIATE`, two clients made 94 commits, and 8 prices named the wrong successor; in a second run 3 did. After an early catch-up, a `SELECT` by that index gives the rows in the wrong order too.

**Control** With an index on `item` alone, the second `COMMIT` is a conflict, and the rows are SQLite's.

**Cause** At `COMMIT`, the first UPDATE runs again and now hits the other's new row. `addedKey` in internal/worker/engine/sqlite/core/order.go puts that row's rewritten index entry into `own`,
so `meetsOthers` takes it for the transaction's own row. The last UPDATE skips it for its higher rowid, and so has the same count as in its first run. A `BEFORE INSERT` trigger with such an UPDATE does the same.

**Of the same kind** The comparison with plain SQLite had no blind writes, and showed each write's count, which hid the fault behind a conflict. With such writes in triggers it found three more wrong commits in its first runs:

- An upsert came to the other's new row by its unique key, and compared the ids. Only searches were watched.
- An UPDATE or a DELETE searched a virtual table. Only a SELECT counted.
- A trigger inserted a row only in the second run, which got a higher id than the transaction's next row. Both counted as its own.

By reading, there were two more: a table `WITHOUT ROWID` that got its row by a REPLACE with a trigger was not watched, and with `auto_vacuum` a DROP can move a watched root page.

**Fix** What is the transaction's own no longer follows from what it has written. Each table has a list of the rowids that it inserted, in ascending order: a lower one takes the higher ones off the list, and no UPDATE adds to it.
Any other row that is newer than the snapshot is in doubt, and coming to it by an index or by its rowid is a conflict. An INSERT into a table `WITHOUT ROWID` is marked when it is compiled, and no longer guessed from a flag.
Any search of a virtual table, and any DROP, is a conflict once the order is lost.

**Rejected** A conflict for every rowid out of order needs no watch, but would end the promise that inserts into one table don't conflict.

**Cost** An overtaken transaction has those further conflicts, also where a trigger updates or deletes a row of a virtual table by its rowid. It has one too if it looks up its own row beyond the 65,536th of a table. Each lookup by rowid costs a call.
Ids that are copied elsewhere, or were read before the insert, are still plain numbers, as the manual says.

**Tests** `TestTransactionsWithNewRowIDsAreSerializable/with_blind_writes` failed within ten runs for each of six seeds without the fix. Seven more cases of `TestAnOvertakenTransactionCantGoByTheOrderOfRowIDs` have each kind.
