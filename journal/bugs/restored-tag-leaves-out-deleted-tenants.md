# A restored cluster's query at a tag silently leaves out its deleted tenants

Status: fixed
Area: backups
Severity: wrong

**Found by** a reviewer (a model), on the real program. No release has tags.

**How it shows.** A group is tagged, one of its tenants is deleted, and the cluster is restored from a backup. `paddock query --at` then succeeds without that tenant, so the tag's total has changed.

**Cause.** Deleted tenants stay in the backup, and a query lists only the names that the cluster has.

**Fix.** The restore notes how many deleted tenants each tag has left behind. A query that lists tenants gives the others' rows, and then fails.
Bringing those tenants back would be better: see [the design](../tags.md#left-undone). Tenants that were deleted after the last snapshot, while only a follower was copying, aren't counted.

**Test.** `TestARestoredClustersQuerySaysThatATagLacksItsDeletedTenants`.
