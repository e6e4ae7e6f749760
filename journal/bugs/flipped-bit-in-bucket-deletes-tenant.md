# One flipped bit in a bucket deletes a live tenant, and its files are then erased

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model). One bit was flipped in a cold tenant's head, as by a server that doesn't check its disks, or by a faulty copy of a bucket.
Requests got `TENANT_NOT_FOUND`, and after the retention the janitor erased all the tenant's files. About 190 of the head's 231 bytes could be changed unnoticed.

**Cause.** A head in a bucket had no checksum. Nor had the cluster record, the deleted tenants' records and the wrapped keys, which are heads too.
The audit log's files had the same gap, since S2's block format has no checksum, unlike its streams.

**Fix.** From level 5 on every head has one, and a pass rewrites the earlier heads. Below that level, a head's deletion and its sweep time need a second witness.
A head that fails either test is unreadable. The audit log's files have a checksum at any level. [The design](../checksums-of-heads.md) has the options, the cost and what remains.

`TestNoDamagedHeadWithAChecksumIsRead`, `TestOnARealServer`, `TestNoFlippedBitChangesAStoredEvent` and `TestAFlippedBitInABucketDeletesNoTenant` show it.
