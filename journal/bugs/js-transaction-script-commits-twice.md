# paddock-fetch's transaction applies twice what precedes a script's own COMMIT

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. 0.4.0 has it. The function ran `INSERT ...; COMMIT; BEGIN; ...`, a move lost the second transaction, and the first row was stored twice. It is the twin of [a bug in Go](go-tx-script-runs-past-its-commit.md).

**Cause** The helper took it that nothing had committed until the function returned, and so ran it again.

**The fix** It watches what the transaction of `@libsql/client` is given, also under Drizzle. After a `COMMIT`, an `END` or a whole `ROLLBACK`, it throws any error, and never starts again.
So a transaction that creates a trigger has no retries either. Those two are all that its manual says it takes. Under another ORM it couldn't see the statements.

**Test** "never starts again after a COMMIT of the work's own", in `clients/js/test/transaction.test.ts`.
