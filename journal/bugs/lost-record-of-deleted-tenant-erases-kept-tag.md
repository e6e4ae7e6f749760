# The backup drops a kept tag once storage has lost its deleted tenant's record

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). The bucket lost the one object `heads/.deleted.gone.N`. The next run dropped the tenant with no warning, and a prune erased its ten-year tag.

**Cause.** The cluster took the name's tombstone for proof that the tenant had ended by right. A developer (a model) found a second way: the janitor's next visit, or a new tenant of that name, made the missing record anew as an ended one.

**Fix.** A tombstone speaks for its tenant only while the record has yet to be made, or if it is a purge's. The two differ in that a purge's has no size. No record is made in place of a lost one. So the backup warns, and keeps the last copy.
[The cluster itself lost the tag too](lost-record-lets-new-tenant-erase-kept-files.md). A tenant that never had a page has no size either, but then its tags are empty.

**Test.** `TestTheBackupKeepsADeletedTenantWhoseRecordHasVanished`.
