# A chosen value made a migration neither end nor fail

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model). No release had it.

**How it showed.** A migration copied a chosen blob to a page that had the hash of zeros. `migrate add` waited for ever, and a tenant that had been cold refused all SQL.

**Cause.** The refusal of such a page was no SQL error, so the migration was tried again without end.

**Fix.** From level 3 [the page is stored](chosen-value-blocks-undelete.md). Before that, the refusal is the migration's own failure, and the tenant serves as it was.

**Test.** The tester's script passes at level 3. For the earlier levels there is only `TestAMigrationWhosePageCannotBeStoredFails`, which checks how the error is classed.
