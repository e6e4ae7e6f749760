# After `SQLITE_BUSY`, the rest of the request reads the old snapshot, even outside the transaction

Status: fixed
Area: transactions
Severity: wrong

Found by an independent tester (a model), with random requests against [the fix of `Paddock-Txid`](failed-write-moves-txid.md). It needs no fault, and 0.2.0 has it too.

**Promise** "A client sees every write that was acknowledged before it asked", and `Paddock-Txid` "never goes down from one transaction to a later one" (docs/internals/promises.md).

**Steps**

1. On a stream, send `BEGIN` and `SELECT v FROM t`. It shows 1.
2. Another client sets `v` to 2, which is acknowledged as txid 2.
3. On the stream, send in one request an `UPDATE`, which rightly gets `SQLITE_BUSY`, then `ROLLBACK` and the `SELECT`.

That `SELECT` is outside any transaction, but shows 1, as txid 1. Every run. So it is with `COMMIT` or `RELEASE` for `ROLLBACK`. A write or a `BEGIN IMMEDIATE` in its place gets `SQLITE_BUSY`,
so a batch can't run its transaction again. In 1,058 random sequels no update was lost.

**Control** Without the `UPDATE`, it shows 2.

**Cause** A deferred transaction that can't catch up runs again on its snapshot (`catchUp` in internal/worker/engine/catchup.go). It has just been rewound, so `bind` finds that it has read nothing,
and marks the attachment `current` where it should be `pinned`. `attach` then keeps those pages for the rest of the request.

**Fix** After that run the attachment is `pinned`, so the first statement outside the transaction is bound anew. Any other snapshot that `bind` calls current was taken during the request. It costs nothing.

**Test** `TestAStatementAfterAnOvertakenTransactionIsOnTheLatestPages`.
