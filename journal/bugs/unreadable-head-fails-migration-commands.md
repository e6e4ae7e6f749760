# On S3, one head that can't be read fails the commands for migrations

Status: fixed
Area: storage
Severity: refusal

**Found by** an independent tester (a model), with [the same mistake in queries](unreadable-head-fails-queries-and-migrations.md). Release 0.4.0 has it too.

**How it shows.** S3 refuses one tenant's head. `migrate add` adds its migration, and then fails. `migrate status` and `roll-back` fail too, so the healthy tenants can't be rolled back. The error names the tenant, but `paddock status` says that all is well.

**Cause.** One failed read fails its whole page of the listing.

**Fix.** The status names such a tenant, and counts the others. `add` succeeds, since a cold tenant migrates when it wakes, and an open one's writer answers the poll.
`tenants`, `roll-back` and `release-all` do their work for the rest, and then fail. The name is in the list of takers, with no txid, so the rollback of 0.4.0's command can't pass over it either.
If the operator amends all the same, the tenant comes back [held](../versions.md). A sweep goes past it, and doesn't end.

**Cost.** Nothing says which group the tenant is in, so it concerns the commands of every group. `group delete` still refuses.

**Test.** `TestMigrationsGoOnPastATenantWhoseHeadCantBeRead`.
