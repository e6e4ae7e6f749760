# A branch gave up on a source with a slow migration

Status: fixed
Area: migrations
Severity: refusal

**Found** by an independent tester (a model), before any release had it. `tenant fork --branch` ended after 9 s with `OUTCOME_UNKNOWN` while its source was migrating, and made no branch.

**Cause** It waited for the source's migrations only as long as a request waits for its turn.

**Fix** It waits as long as they take, as it does for the copy. Their own limit on time still holds.

**Test** `TestABranchWaitsForAMigrationThatOutlastsItsPatience` in `internal/worker/tenant`.
