# A released tenant answered no read until its migration ended

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** From `release-all` on, each SELECT waited 9 s and got 503, for the 25 s of the migration.

**Cause.** A release marked the tenant as waking, and a waking tenant's requests wait for its migrations.

**Fix.** An open tenant is marked as behind an older plan instead, as in a rollout.

**Tests.** `TestReadsGoOnWhileAReleasedTenantMigrates`.
