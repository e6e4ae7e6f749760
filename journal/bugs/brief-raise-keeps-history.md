# A tenant that goes to sleep while the retention is briefly raised keeps its history for the longer time

Status: fixed
Area: tenants
Severity: leak

Found by an independent tester (a model). It is what is left of [an earlier bug](cold-tenant-ignores-lower-retention.md). Nothing is lost: deleted rows stay in storage too long.

**Promise** Expired files go an eighth of the retention later. After it is lowered, [cold tenants' files follow](../../docs/tenants/data.md#retention) after one pass over all tenants.

**Steps** With a retention of a few seconds, insert rows and delete them. Raise the retention to a day, put the tenant to sleep, and lower it again within a second or so, as after a typing mistake.

45 s later three tenants of three still had 2 MB each in storage. The case raises the retention again after 25 s, and exports the commit that had the rows.

**Control** If the raise stands for 12 s, the files go.

**Cause** By the code. `Janitor.replan` looks at the retention once a round, which is 5 s or as long as its work takes. It never sees the raise, so it makes no pass. But the tenant's writer has planned its sweep time by it.

**A right result** The cluster record counts the times that the retention was lowered, and the janitor makes a pass whenever that count has changed.

**Fix** So it does. It costs one pass for each lowering, as before.

**Test** `TestALoweringCountsThoughNoJanitorSawTheRetentionBeforeIt`.
