# After a failed script, the libsql package reports a transaction that is gone

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. 0.4.0 has it. One `exec()` had a `BEGIN`, and a `COMMIT` that failed on a deferred key. `inTransaction` was true, so the program added the missing row, which committed alone.

**Cause** The package asks `get_autocommit` just before the close that rolls the transaction back, and keeps that answer.

**The fix** The answer now counts that close. To [fail the close](libsql-failed-commit-commits-the-rest.md) instead would stop every program that sends no `ROLLBACK` after a failed script.
So one that goes on without asking [still commits its repair alone](repair-after-failed-script-commits-alone.md), as it does with `executeMultiple()` of `@libsql/client`.

**Test** `TestNothingCommitsAloneAfterAFailedCommitThatCameWithAClose`.
