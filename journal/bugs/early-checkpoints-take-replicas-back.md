# A takeover that runs out of memory damages an embedded replica

Status: fixed
Area: clients
Severity: wrong

The author of [embedded replicas](../embedded-replicas.md) reasoned that it could happen, and an independent tester (a model) showed it. No release has it.

**Cause** A replica of libSQL enters a generation with commits from beyond that generation's start, and is then sent the pages up to the next checkpoint. So that checkpoint mustn't be earlier than what the replica has.
A takeover that lacks memory stores checkpoints from the middle of its log, which are. The replica then got older pages over newer ones, and stayed so if its sync broke there.
There were three more ways to cut a checkpoint before the last was published: after an abandoned sleep, after a publication whose caller had given up, and after one that failed and might still win.
Most of those made a healthy replica start afresh.

**The fix** A checkpoint is a draft until it is sent in a head. The next one takes a draft's number and its span of the log, so the history never has it. And a writer settles any head that is in doubt before it cuts another checkpoint.
No stored format changed. Two other fixes were reasoned about. To send every generation up to the latest commit is quadratic for a replica that was away. To count generations apart from checkpoints needs new formats of the manifest and the catalog.

`TestATakeoverWithoutRoomNeverTakesAReplicaBack` shows the damage, and `worker/tenant/checkpoint_test.go` has a test for each of the four ways. The model test of `worker/pages` now abandons drafts too.
