# With `--concurrent`, a transaction that reads back its own new id gets another's, and commits

Status: open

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
