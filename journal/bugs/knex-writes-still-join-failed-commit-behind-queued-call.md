# Knex's writes still never committed, if its failed `COMMIT;` had queued behind another request

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model), after [the first fix](knex-writes-join-transaction-whose-commit-failed.md). It took a transaction that ended while some of its statements were unawaited.

**Cause** A stream joins queued requests into one call, and the guard knew only a lone `COMMIT;`.

**Fix** It judges each request. `BEGIN;` still counts as a `ROLLBACK` only when it comes alone, since to miss that costs only an error.

**Test** `TestKnexsLaterWritesJoinNoTransactionWhoseCommitFailed`.
