# Blind inserts and increments now conflict, when the transaction that inserted first commits second

Status: fixed
Area: transactions
Severity: refusal

Found by an independent tester (a model), who was trying to break [the fix of rowids out of order](hot-select-reads-anothers-rowid.md).

**Promise** In [the table of conflicts](../../docs/applications/sql.md#concurrent-transactions), transactions that insert into one table, or add to a balance, don't conflict.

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

**Fix** Only an INSERT makes a b-tree count as grown. A loop that only counts for a foreign key is no walk. A scan of an unindexed column after an insert of its own stays a conflict: nothing in it shows that the order made no difference.

The flag that tells an INSERT from an UPDATE is absent from an `INSERT OR REPLACE` that has triggers. So a table `WITHOUT ROWID` that got rows only in that way was not watched, until [a later fix](updated-row-hides-disorder.md).

**Test** Three more cases of `TestBlindWritesDontConflictWhateverTheirTriggers`. The first fix had tests of lookups, and none of blind UPDATEs.
