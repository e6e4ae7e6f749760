# After a transaction is lost at its COMMIT, Knex fails its calls until its next transaction

Status: open
Area: clients
Severity: outage

- Symptom: Knex's calls fail with `STREAM_EXPIRED` until its next transaction
- Trigger: Its pool doesn't check its connection, and its `BEGIN` was refused, or a move or a failover lost its transaction just before the `COMMIT`
- Remedy: [Have its pool check the connection](../../docs/applications/clients/knex.md)

An independent tester (a model) found it, with `@libsql/knex-libsql`. A move came between a transaction's last statement and its `COMMIT`. All later calls got `STREAM_EXPIRED`, for good.

**Cause** Knex sends no `ROLLBACK` after a failed `COMMIT`, and uses the connection again.

**Partly fixed** by a second developer (a model). The baton now says that the `COMMIT` has failed, and Knex's next `BEGIN;` then counts as the `ROLLBACK`. In the tester's script, none of 10 later calls failed, where all had.
`TestALoneBeginEndsALostTransactionOnlyAfterItsCommit` shows it. A first build took any lone `BEGIN` so. But other clients do send their `ROLLBACK`, and on a shared connection that could end another caller's new transaction.

**What is left** Calls outside a transaction fail until that `BEGIN;`. Each is also what a program sends that repeats its last statements, which [would commit those alone](libsql-failed-commit-commits-the-rest.md).

**Why the server can't do the rest** A third developer (a model) recorded two programs: Knex, going on to an unrelated write, and one on Knex's own driver, `@libsql/sqlite3`, that goes on with its transaction after the failed `COMMIT;`.
Their six requests were equal but for the batons, in headers and bodies. The first needs its write to run, and the second needs it refused. Closing the stream doesn't help, since that is the state in which Knex failed for good.

**To avoid it,** have the pool check its connection, as `TestKnexsPoolReplacesAConnectionThatItValidates` does through a lost `COMMIT`.
