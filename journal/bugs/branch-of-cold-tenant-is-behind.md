# A branch of a cold tenant lacked the migrations that were due

Status: fixed
Area: migrations
Severity: wrong

**Found** by an independent tester (a model), before any release had branches. A branch of a new tenant had no tables. One of a tenant that had slept through a migration to cents would have answered 7 where its source answered 700.

**Cause** A fork doesn't wait for its source's migrations, since the copy takes them itself. A branch never does. So what it got depended on a race with the source's rollout.

**Fix** The source catches up first, as it would for a query. One that is stuck or held is copied as it is, which is what you need to try a repair.

**Test** `TestABranchOfAColdTenantHasTheMigrationsThatItWasDue` in `internal/worker/tenant`.
