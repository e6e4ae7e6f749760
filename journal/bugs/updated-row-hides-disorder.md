# An overtaken transaction that has updated the other's new row goes by the order of rowids, and commits

Status: open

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

**A right result** An entry is the transaction's own only if the transaction inserted its row.
