# After a failed write, `Paddock-Txid` names a later commit than the transaction's read shows

Status: fixed
Area: transactions
Severity: wrong

Found by an independent tester (a model), trying [the fix of that header](txid-names-unseen-commit.md). It needs no fault. Nothing is lost.

**Promise** The header is "the tenant's last commit that the answer reflects, so a fork at it has that data", and "a transaction keeps its snapshot's while others commit" (docs/reference/api.md).

**Steps**

1. On a stream, send `BEGIN` and `SELECT v FROM t`. It shows 1, as txid 1.
2. Another client sets `v` to 2, as txid 2.
3. On the stream, send in one request the same `SELECT`, an `UPDATE`, which gets `SQLITE_BUSY`, and `ROLLBACK`.

The `SELECT` shows 1, but the header is 3, and a fork at 3 has 2. Every run. So it is with `COMMIT` for `ROLLBACK`, in a read-only transaction whose write gets `SQLITE_READONLY`,
and in a concurrent one that conflicts in that request.

**Control** Without the `UPDATE`, the header is 1.

**Cause** A request that may write and ends its transaction leaves a receipt (`needsReceipt`), even if it changed nothing. `perform` (internal/worker/engine/serve.go) then replaces its basis by that record's txid.

**Fix** A request that changes no page names the pages that it was last on, like a read. It still leaves its record, and waits for it. Its receipt has that txid in front of the packed answer,
behind a byte that no phrase has and that answers always escaped. So the log, the book and its segments carry it as they are, and every earlier receipt reads as before, naming its own record.

A concurrent transaction had a second cause. It runs again on the latest pages to look for a conflict, and still named those after finding one. It now names its snapshot again.

| Option | |
|---|---|
| Name the snapshot in the first answer only | Its repeats would differ |
| Leave no receipt | Breaks rule E2: another attempt at the request might commit |
| A further field in the receipts | New versions of the log record, the book and the segments, for the same information |
| Name the pages only if others have committed since | Fewer headers change. But a concurrent transaction that stays open after such a request would name the record, and then its older snapshot |

**Cost** Up to 11 bytes, and usually 2 to 5, in the receipt of a request that changed nothing. A write that fails or changes nothing now names the commit before its record, which has the same data.

**The verifier** never saw this, since it kept no header of an answer with an SQL error. We had guessed that it did, and a first version of the new rule raised false alarms. It now keeps a conflict's txid.
The `COMMIT` of a transaction that conflicts, or that was overtaken before its first write, must name exactly its snapshot. The latter is therefore judged as of its transaction's start, as its reads are.

**Tests** `TestAFailedWriteNamesItsSnapshotEveryTime`, with a worker's key and a client's, resent at once, after a failover and after a sleep; `TestAFailedWriteKeepsItsTransactionsTXID`; `TestAReceiptKeepsWhatItsAnswerShows`.

**Checked** by an independent checker (a model). The rule is looser only in when an overtaken `COMMIT` is judged, as docs/reference/api.md promises, and now fixes its txid exactly. With the second cause put back, `transactions-overlap` broke it 296 times.
