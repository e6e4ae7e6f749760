# Blind inserts through a view conflict, when they commit out of order and a trigger adds to a balance

Status: fixed
Area: transactions
Severity: refusal

Found by an independent tester (a model), who was trying to break [the fix for blind writes](blind-writes-conflict.md).

**Promise** In [the table of conflicts](../../docs/applications/sql.md#concurrent-transactions), transactions that insert into one table, or add to a balance, don't conflict.

**Steps** A view's `INSTEAD OF INSERT` trigger inserts into `lines`, whose trigger adds to a balance. Two concurrent transactions each run `INSERT INTO postings VALUES (1, 5)`. The second commits,
and the first gets `SQLITE_BUSY`, ten times of ten. Neither reads the view, or has a subquery. Nothing is applied.

**Control** Straight into `lines`, both commit. So they do through the view in the order of their inserts.

**Cause** By reading: SQLite expands the view's SELECT to learn its columns, and `selectFrom` in internal/worker/engine/sqlite/core/conn.go takes that for a subquery. The balance then differs from the first run's.

**Fix** What SQLite expands only to learn a view's columns is no subquery. A statement that reads the view, or updates it, expands it again, and that still counts. It cost nothing.

**Tests** `TestBlindWritesDontConflictWhateverTheirTriggers/a_view`. Two cases of `TestAnOvertakenTransactionCantGoByTheOrderOfRowIDs` show that a view's reads are still seen.
