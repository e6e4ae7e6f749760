# A `COMMIT` in doubt reaches the program without `OUTCOME_UNKNOWN`

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). The proxy died with the answer to a `COMMIT`. Python raised "this connection has ended", so the program booked its payment again.

**Cause.** The `COMMIT` did fail with `OUTCOME_UNKNOWN`, but the driver then sent `ROLLBACK`, whose error replaced it.

**Fix.** That `ROLLBACK` succeeds, with or without a server, and the connection goes on. After a write in doubt outside a transaction, which still ends the connection, it repeats `OUTCOME_UNKNOWN`. `TestEachFrameworkBearsAFaultAtEachRequest` shows it.
