# An accepted loss forgot a `migrate skip`, and the tenant took that migration

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A tenant had been converted to cents by hand, and skipped that migration. Its workers lost their disks, and after `accept-loss` its 700 cents, which had been safe in storage, became 70,000.

**Cause.** The skip was answered once it was in the log, while the `resume` that counted on it was in storage.

**Fix.** `skip` and `release --has` answer once a checkpoint has them, as a change of limits does. So they need storage.

**Test.** `TestAnOperatorsWordOnMigrationsIsInStorageOnceItIsAnswered`.
