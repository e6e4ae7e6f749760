# Any change of the cluster record started a sweep's pass again

Status: fixed
Area: migrations
Severity: minor

**Found by** an independent tester (a model), by reading.

**How it showed.** A backup's note, a drain or another group's migration made the sweep list all tenants from the first. With many tenants and frequent changes, it might never have ended.

**Cause.** The pass compared the version of the whole record.

**Fix.** It compares its own group's plan.

**Test.** `TestASweepOutlastsOtherChangesOfTheClusterRecord`.
