# The status said that all was well while a migration was stuck

Status: fixed
Area: operations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Two migrations failed on two tenants of one writer. The status named one, and nothing once that was mended.

**Cause.** A worker remembered only its last failure, and copied it to the plan once a second.

**Fix.** It remembers the latest attempt of each step. In case it dies within that second, a stuck tenant's next writer notes the failure again, and so does `migrate status`.

**Tests.** `TestAWorkerRemembersEveryStepThatFailed`, `TestAMigrationIsStuckFromAFailureUntilItsRetry`.
