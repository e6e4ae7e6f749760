# A restore could report success for a tenant whose files the place had lost

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** The place lost a tenant's file, the follower noticed, and the region was lost before the file was copied again. `restore-cluster` would then copy the other files and succeed, warning only that the tenant's copy was older. Statements that needed the file would fail, and putting it back in the place no longer helped.

**Cause.** To make its next fetch copy the file, the follower dropped it from the tenant's entry. A restore copies the files that an entry names.

**Fix.** The entry keeps the name, and is marked as unchecked. Before a follower fetches such a tenant, it looks for each of its files in the place. So a restore names the tenant as damaged, and a prune waits.
Keeping the lost names in the follower's memory would have been shorter, but a restart forgets them.

**Test.** `TestATenantWhoseLostFileIsNotBackYetCountsAsDamaged` in `backup`.
