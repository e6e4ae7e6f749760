# A skip let a held import take writes, which a later migration would convert

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test: an import that didn't say what it had was told to skip its first migration. It was then held as `skipped`, which takes writes, though its rows could still be in the units of the second.

**Cause.** One flag stood both for "nobody has said anything" and for "it takes no write".

**Fix.** Such a tenant refuses writes until it is released or has skipped them all, and so does a restore to that time. Holding it as `imported` was tried first, but then `skip` and a plain `release`, as the manual has it, no longer worked.

**Test.** `TestASkipOnAnUnknownImportLetsNoWriteIn`, `TestMigrationsNeverDamageBooks/imports`.
