# An embedded replica keeps lost rows after `store --accept-loss`

Status: fixed
Area: clients
Severity: wrong

The author of [embedded replicas](../embedded-replicas.md) knew of it, and an independent tester (a model) showed it with `@libsql/client`. No release has it.
Two stores lost their directories and a commit with them, and the third was restarted with `--accept-loss=CODE`. After a new commit of as many frames, the replica synced with no error.

**Cause** Only a worker's command began a new era, and a store's flag goes through no worker. The manual asked the operator to run the command too, which would have come after the first syncs anyway.

**The fix** Before a worker serves frames from a head that it hasn't seen, it asks two stores of the tenant's group for their accepted losses. If the cluster record lacks one, it notes that and begins an era.
Once slots have moved it asks every group, since the tenant may have come from any.

No fix can do without an era. The replica stores only a generation, which moves by one, and a count of frames, in which each bit of a checksum would double the padding. A storage that has gone back can repeat both.

`TestReplicasStartAfreshOnceAStoreHasAcceptedALoss` shows it.
