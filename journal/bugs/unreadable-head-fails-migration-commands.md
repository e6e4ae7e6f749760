# On S3, one head that can't be read fails the commands for migrations

Status: open
Area: storage
Severity: refusal

**Found by** an independent tester (a model), with [the same mistake in queries](unreadable-head-fails-queries-and-migrations.md). Release 0.4.0 has it too.

**How it shows.** S3 refuses one tenant's head. `migrate add` adds its migration, and then fails. `migrate status` and `roll-back` fail too, so the healthy tenants can't be rolled back. The error names the tenant, but `paddock status` says that all is well.

**Cause.** One failed read fails its whole page of the listing.

**Why it is open.** No fix was tried. Passing over the name would be wrong, since a rollback would then report success without that tenant. Each command that lists tenants needs a way to name one whose group and progress are unknown.

**Test.** Its case in `openbugs`.
