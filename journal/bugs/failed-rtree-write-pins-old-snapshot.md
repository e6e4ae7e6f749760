# After a failed R*Tree write, a stream outside any transaction reads old data, and can't write

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A request sees every write acknowledged before it was sent."

**How it showed.** A stream has stored 10 KB of SQL. Its INSERT of two R*Tree rows fails on the second. Another stream's UPDATE of another table is acknowledged. The first stream's next SELECT returns the value from before. If it writes instead, it gets `SQLITE_BUSY`, 5 times of 5, with no transaction to roll back.

Without stored SQL: a concurrent transaction writes to an R*Tree. One request then sends a failing `INSERT OR ROLLBACK`, `ROLLBACK` and a SELECT, which misses an acknowledged write.

All in 3 runs of 3. With an ordinary table, all are right.

**Cause.** When a statement rolls back by itself while the R*Tree has a node open, SQLite keeps its read lock until the next statement ends. internal/worker/engine/attach.go takes that lock for a transaction that has read, and keeps the snapshot. park.go then keeps the connection too.

**Of the same kind.** A `BEGIN` that follows the failure in its request inherits the snapshot (seen once).

**Fix.** If a statement leaves a read lock outside any transaction, the connection runs an empty query, which frees it. If the lock stays even then, the connection is closed.

**Test.** `TestAFailedWriteToAnRTreeKeepsNoSnapshot`.
