# A worker that is upgraded alone serves, if the coordinators are silent for 3 s as it starts

Status: fixed
Area: cluster
Severity: outage

Found by an independent tester (a model), trying the [fix for a rolling upgrade](rolling-upgrade-stops-tenants.md). No commit was lost or doubled, in two runs under load.

**Promise** The changelog: "A worker that is upgraded alone waits, and serves nothing, until the others have stopped." The operator has still ignored its advice to stop them all.

**Steps**

1. Run three workers of 0.2.0, with a cold tenant and an open one.
2. Stop one worker, pause the coordinator, and start that worker with this program. Let the coordinator go on after 5 s.
3. Ten seconds later, write to both tenants through that worker, and read the cold one through another.

Its `/readyz` is 200, and stays so though it now sees the old workers. The open tenant gets 503 through it. It opens the cold one in the new format, and the old workers then answer 503 for that, "a tenant's settings has version 3".
Adding a migration through an old worker gets 504, "cannot unmarshal object into Go value of type string". The status names it only as a worker that has stopped answering. Two runs of two. Finishing the upgrade ends all this.

**Control** Without the pause it waits, and the old workers serve both.

**Cause** `AwaitCluster` (internal/cluster/edition.go) gives up after `viewWait`, even if its cached view has running workers of the old edition. That lets a whole cluster be upgraded with no coordinators, but nothing looks again once the view is live.

**Fix** Before it goes on without the coordinators, it calls the old workers that its cache names. It waits while enough of them refuse it for its edition, and asks again every 3 s.
If those were silent too, or it had no cache, it starts, and fails `/readyz` once the coordinators show that most workers are old.

The same stale cache made workers that were upgraded with no coordinators take each other for old, and work alone. Until the coordinators answer, a worker now keeps asking those who they are.

**Cost** Up to a second more at such a start, if an old worker hangs.

**Tests** `TestWithNoCoordinatorsAnUpgradedWorkerAsksTheOthers` and `TestWithNoCoordinatorsUpgradedWorkersFindEachOther` in `cluster`. The first replaces a case of
`TestAWorkerWaitsWhileTheClusterRunsOnAnEarlierEdition` that required going on unasked. The tester's script gives a right result with 0.2.0's program.

**Checked** by an independent tester (a model), who wrote none of it. The replaced case required the bug, and the tests are as strict without it.

**Since** a node [refuses a directory from before levels](../offline-upgrade.md), no worker waits among old ones. `TestAnEarlierDirectoryIsLeftAsItIsUntilTheOperatorRaisesIt`,
`TestAnOfflineUpgradeChangesNothingWhileTheClusterMayRun` and `TestOnlyARaisedWorkerRaisesTheRecord` have replaced the tests of that wait.
