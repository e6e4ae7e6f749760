# After a transaction is lost at its COMMIT, Knex fails every later call

Status: open
Area: clients
Severity: outage

An independent tester (a model) found it, with `@libsql/knex-libsql`. A move came between a transaction's last statement and its `COMMIT`. All later calls got `STREAM_EXPIRED`.

**Cause** Knex sends no `ROLLBACK` after a failed `COMMIT`, and uses the connection again.

**Why it is open** If that `COMMIT` ended the lost transaction, a program that repeats its last statements [would commit those alone](libsql-failed-commit-commits-the-rest.md).
A lone `BEGIN` after that `COMMIT` could end it, which would free Knex at its next transaction. That needs one more state in batons, and was not tried.

**To avoid it,** call `db.raw("ROLLBACK")` when a transaction fails with `STREAM_EXPIRED`.
