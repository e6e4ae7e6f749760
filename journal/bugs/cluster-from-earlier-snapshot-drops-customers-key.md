# A cluster that is restored from an earlier snapshot stores a customer's new rows in the clear

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model). A tenant got its own master key after a snapshot. Restored from that, it was plain for good. One that had since been shredded was served again.

**Cause.** That order exists only as the tenant's key, and nothing compared the keys with the restored heads.

**Fix.** The restore of an earlier snapshot compares them. It leaves out the shredded tenants. It notes the others in the record, so that they take no SQL while they are plain, and then converts them. That reads the snapshot's whole index before the first tenant is served.

`TestAClusterFromAnEarlierSnapshotHasTheLaterOrders` shows it.
