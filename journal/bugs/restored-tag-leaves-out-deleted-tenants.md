# A restored cluster's query at a tag silently leaves out its deleted tenants

Status: fixed
Area: backups
Severity: wrong

**Found by** a reviewer (a model), on the real program. No release has tags.

**How it shows.** A group is tagged, one of its tenants is deleted, and the cluster is restored from a backup. `paddock query --at` then succeeds without that tenant, so the tag's total has changed.

**Cause.** Deleted tenants stay in the backup, and a query lists only the names that the cluster has.

**Fix.** The restore notes how many deleted tenants each tag has left behind, with those that a follower has set aside since the last snapshot. A query that lists tenants gives the others' rows, and then fails.
Bringing those tenants back would be better: see [the design](../tags.md#left-undone).

**Test.** `TestARestoredClustersQuerySaysThatATagLacksItsDeletedTenants`.
