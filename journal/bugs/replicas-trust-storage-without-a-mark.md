# An embedded replica keeps lost rows on a copy from before the upgrade, or beside a damaged mark

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found two gaps in [the fix for old copies of storage](replicas-keep-rows-that-an-old-copy-lacks.md), by reading it, and showed both on real processes. No release has them.
In each, a worker that knew nothing of its storage didn't count as a stranger, and vouched for that storage to the others.

| Storage went back to a copy, and | Cause | The fix |
|---|---|---|
| The copy was release 0.3.0's, and the workers had new directories. The replicas' generation stayed the same | A record without `used` was taken for a new cluster's, but 0.3.0 never writes that | The worker also lists storage, which must have no tenant |
| One worker's `cluster/mark` was emptied or damaged, and the others' were gone. A replica synced, and summed to 21 where its tenant had 41 | Only a missing file made a stranger | A mark that can't be read counts as missing. So that worker now drops its cached pages too |

A worker also saved the end of its time as a stranger up to a second late. So a power cut in a new cluster's first second had its replicas start afresh for nothing. It now saves that at once.
In that second, no worker vouched for one that had joined late either, so that one refused replicas (`TestANewClustersWorkerVouchesBeforeItHasRaisedItsMark`).

A worker that [runs the base](../upgrades.md#the-base) knows nothing of strangers, so it still vouches after its mark was deleted. In a trial, a replica then kept its lost rows until `paddock accept-loss --all` had run.
By reading, the same goes for a worker that was off since before the copy, and has kept its mark.

`TestACopyFromBeforeTheUpgradeIsNoNewCluster` and `TestAnEraEndsOnceAfterTheMarksWereDamaged` show the two gaps.
