# After a failover, `.dump` exits with 0 and no message

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). The dump had a fifth of the rows, and ended in `ROLLBACK`.

**Cause.** The `sqlite3` program writes errors into the dump as comments, and ignores that of its last `RELEASE`. It ignored the refusal of `.sha3sum` likewise.

**Fix.** As [for `.import`](sqlite3-import-ignores-failed-commit.md), the library prints the error, and has the program exit with 1. It does that too for an error that the program has read, if that would still exit with 0. `TestTheShellFailsWhereItWouldIgnoreAnError` shows it.
