# A `database/sql` connection returned to its pool inside a transaction, and acknowledged INSERTs vanished

Status: fixed
Area: clients
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** `db.Exec("BEGIN; INSERT …; INSERT …; COMMIT")` failed on a constraint. Ten plain INSERTs on the pool then succeeded, and none was there after
`db.Close()`.

**Cause.** `IsValid` asked only whether the session had ended. The pool handed the connection on, and later statements joined a transaction that nobody would
commit.

**Fix.** A connection is valid only while its baton has no mark of a transaction. Otherwise the pool closes it, which rolls back. That takes no round trip. It
covers `BEGIN` and `SAVEPOINT` on the pool, and a `sql.Conn` that is closed inside a transaction.

Refusing `BEGIN` outside `BeginTx` was rejected: a driver can't tell the pool from a `sql.Conn`, where it is sound. So a program that sent `BEGIN` on a pool of
one connection now has its statements committed one by one, and its `COMMIT` fails.

**Test.** `TestAPoolKeepsOnlyConnectionsThatCommit` in `e2e`.
