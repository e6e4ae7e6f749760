# paddock-fetch's `transaction` sent a request that was too large for 30 s

Status: fixed
Area: clients
Severity: minor

**Found by** an independent tester (a model), before any release, by comparing it with the Go client's `Transact`.

**How it showed.** A transaction with a statement of 34 MB ran nine times in the 3 s that it was given, and only then threw the error.

**Cause.** A refusal inside a transaction arrives as `STREAM_EXPIRED`, after which `transaction` always started again.

**Fix.** Like `Transact`, it now throws at once if the refusal was `TOO_LARGE` or `CONFLICT`.

**Test.** The last one in `clients/js/test/transaction.test.ts`.
