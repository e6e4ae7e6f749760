# After an old copy of storage from before an upgrade, backups claimed the earlier level

Status: fixed
Area: cluster
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** The operator went on with a copy from before `upgrade finish`. A later backup was restored into a cluster of 0.4.0 with no error, and a tenant there answered "malformed data".

**Cause.** Nodes never leave a level, but the record had gone back, and a backup's level is its record's.

**Fix.** Every change of the record raises it to the level that the worker knows, and a worker makes such a change within seconds if it is needed. That is how it also [ends tokens again](../endings.md).

**Test.** `TestARecordFromBeforeAnUpgradeGetsTheNodesLevel`.
