# After a failed script of serverless/compat, later writes succeed and vanish

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. 0.4.0 has it. `executeMultiple()` of `@tursodatabase/serverless/compat` failed between its `BEGIN` and its `COMMIT`. The next 20 inserts each reported a row, and none was stored.

**Cause** It imitates `@libsql/client`, which rolls such a script back, but it sends no `ROLLBACK`. So all later calls joined the open transaction.

**The fix** For that package, a script that fails inside a transaction of its own, which it meant to end, loses that transaction at the next statement, [unless that is a `ROLLBACK TO`](serverless-savepoint-script-wedges-connection.md). Later statements fail with `STREAM_EXPIRED`, which says to send `ROLLBACK`.
A plain rollback would let those inserts succeed. But `exec()` of the same package sends the same bytes, and a program that went on in its transaction would then commit half. Such a program is now refused, which is the cost.

**Test** `TestNoWriteOfServerlessJoinsTheTransactionOfItsFailedScript`.
