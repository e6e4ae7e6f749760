# After a `Commit` that fails, a `sql.Conn` fails every statement

Status: fixed
Area: clients
Severity: refusal

Found by an independent tester (a model). It needs no fault. Nothing is lost.

**Promise** After `TransactionConflict` or `TransactionLost`, "run the transaction again", and each connection is a `Session` (docs/applications/go-client.md). A stream that loses a transaction goes on after `ROLLBACK` (docs/applications/sql.md).

**Steps** On a concurrent tenant, take `db.Conn`, as one does for a PRAGMA or a temporary table. Run a transaction on it that meets a conflict at `Commit`, and run it again.

Its first statement gets "the session or transaction has ended". Every run. By reading, it is so after any failed `Commit`, as for a failover or a deferred foreign key.

**Control** On the pool, the second try commits.

**Cause** `driverTx.end` (client/driver_conn.go) closes the session after any error of the `COMMIT`, though the `ROLLBACK` of the same request has left it outside any transaction.

**Fix** It closes the session only if that doesn't autocommit afterwards. So a `sql.Conn` still ends if the `COMMIT` is in doubt, or was refused with a status: no `ROLLBACK` is then known to have run.

**Cost** None.

**Test** `TestSQLDriver` in `e2e`: "a Conn goes on after a Commit that fails".
