# On S3, one head that couldn't be read failed every query across tenants

Status: fixed
Area: storage
Severity: outage

**Found by** an independent tester (a model), as a second path of [the same mistake in the list of tenants](unreadable-head-fails-tenant-list.md). Release 0.4.0 has it too.

**How it showed.** S3 refused one cold tenant's head. `query --all` waited 35 s, and answered for no tenant.

**Cause.** One failed read failed its whole page of the listing.

**Fix.** Such a name is dealt out like one whose head is in doubt, so it alone fails. The commands for migrations [were fixed later](unreadable-head-fails-migration-commands.md).

**Test.** `TestAQueryNamesATenantWhoseHeadCantBeReadAndAnswersForTheOthers`.
