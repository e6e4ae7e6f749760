# 600 KB of `<` in migrations overflowed the cluster record

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** `add` got `OUTCOME_UNKNOWN`, well within the limit of 1 MiB.

**Cause.** JSON wrote six bytes for each such sign, and nothing checked the encoded size against what storage takes for a head.

**Fix.** Those signs are written as they are, and a plan of over 2.5 MiB is refused by name before it is stored.

**Tests.** `TestAMigrationIsStuckFromAFailureUntilItsRetry`.
