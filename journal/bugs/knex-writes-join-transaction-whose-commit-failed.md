# After a COMMIT failed on a deferred key, Knex's later writes succeeded and never committed

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model).

**Cause** Such a `COMMIT` leaves its transaction open, as in SQLite. Knex sends no `ROLLBACK`, and uses the connection again.

**Fix** If a `COMMIT;` with its semicolon fails, as Knex sends it, the transaction is lost. Knex's later calls then [fail until its next transaction](knex-stays-in-transaction-after-failed-commit.md). The cost is that another client which sends just that can't mend its rows and commit again. It can if it leaves out the semicolon, or names itself.

**Test** `TestKnexsLaterWritesJoinNoTransactionWhoseCommitFailed`.
