# After a failed write, `Paddock-Txid` names a later commit than the transaction's read shows

Status: open

Found by an independent tester (a model), trying [the fix of that header](txid-names-unseen-commit.md). It needs no fault. Nothing is lost.

**Promise** The header is "the tenant's last commit that the answer reflects, so a fork at it has that data", and "a transaction keeps its snapshot's while others commit" (docs/api.md).

**Steps**

1. On a stream, send `BEGIN` and `SELECT v FROM t`. It shows 1, as txid 1.
2. Another client sets `v` to 2, as txid 2.
3. On the stream, send in one request the same `SELECT`, an `UPDATE`, which gets `SQLITE_BUSY`, and `ROLLBACK`.

The `SELECT` shows 1, but the header is 3, and a fork at 3 has 2. Every run. So it is with `COMMIT` for `ROLLBACK`, in a read-only transaction whose write gets `SQLITE_READONLY`,
and in a concurrent one that conflicts in that request.

**Control** Without the `UPDATE`, the header is 1.

**Cause** A request that may write and ends its transaction leaves a receipt (`needsReceipt`), even if it changed nothing. `perform` (internal/worker/engine/serve.go) then replaces its basis by that record's txid.

**A right result** A record with no page changes keeps the snapshot's txid for the header, and for its repeats. Or the manual says that a request which tries to write names its own record.

**Why it is open** The first answer could name the snapshot at once, but its repeats couldn't: a receipt knows only its own record's txid. Leaving the receipt out would break rule E2, since another attempt at the request might commit.
So the fix is a further field in the receipts of the log, the book and its segments. That was not tried.
