# Blind inserts and increments now conflict, when the transaction that inserted first commits second

Status: open

Found by an independent tester (a model), who was trying to break [the fix of rowids out of order](hot-select-reads-anothers-rowid.md).

**Promise** In [the table of conflicts](../../docs/sql.md#concurrent-transactions), transactions that insert into one table, or add to a balance, don't conflict.

**Steps** Two streams send `BEGIN CONCURRENT` and the same kind of writes. The second commits, and then the first gets `SQLITE_BUSY` at its `COMMIT`. Neither reads anything, or has a subquery.

| Schema | Writes |
|---|---|
| `totals(account, n)` with an index on both columns, and two old rows for account 2 | An insert into `entries`, then `UPDATE totals SET n = n + 1 WHERE account = 1`, and the same for account 2 |
| A trigger on `entries` that runs `UPDATE totals SET n = n + 1`, where `totals` is `WITHOUT ROWID` | Two inserts into `entries` |
| `lines(ref REFERENCES entries(ref) DEFERRABLE INITIALLY DEFERRED)` | An insert into `lines`, then one into `entries` |

Each conflicts every time, and nothing is applied. The manual's new list of conflicts doesn't cover the first two, since nobody has added a row to `totals`. The third has a scan, but only SQLite's own.

**Control** If they commit in the order of their inserts, both succeed. 0.2.0 and 677cc5f commit all three in either order, so this is new.

**Cause** In internal/worker/engine/sqlite/core/order.go, `addedKey` counts an UPDATE's index entry, or its row of a table `WITHOUT ROWID`, as growth with `allFresh`. After that any walk there is a conflict,
and so is any key with two entries, however old. SQLite's search for a deferred key's children counts as a walk too.

**Of the same kind** With text keys, `SELECT * FROM lines WHERE entry = ?` on an unindexed column after one's own insert conflicts as well, though no rowid is ever seen. The manual says that, but 0.2.0 committed it.
