# A deleted tenant outlived a retention that was lowered

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), who could still undelete it past its `kept_until`.

**Cause** The janitor planned its visit once, and an undelete checked no age.

**Fix** The listing and the undelete go by today's retention. The janitor checks every record's visit when it takes up the work, and when the retention is lowered. On S3 that reads each record once, in the background.

**Test** `TestADeletedTenantEndsWithTodaysRetention` and `TestALowerRetentionErasesTenantsThatWereDeletedBefore`.
