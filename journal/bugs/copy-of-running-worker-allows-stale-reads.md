# With commits on three disks, a copy of a running worker allows stale reads

Status: fixed
Area: replication
Severity: wrong

**Found** by the author of the setting, for a copy of the writer. An independent tester (a model) then showed that a copy of a standby does the same. The setting had not been released.

**How it shows** A writer and one standby are cut off, and a copy of either one's directory is started beside the other standby. Those two take over and commit. The old writer goes on answering reads without those commits, for as long as its term lasts.

**Cause** Under a full head a takeover needs any two members (W3), and a read needs the writer and one standby. Those sets share a member, but the takeover had heard its copy. With commits on two disks the takeover waits, so the default never had this bug (`full/ok/twins-on-two-disks`).

**The fix** is rule W4. Its first form went by the writer's clock, so a writer that was frozen meanwhile could still be stale for 3 s. Both standbys now confirm each read. [The setting's entry](../three-disks.md#copies-of-running-workers) has the options.

**Test** `TestACopyOfARunningWorkerAllowsNoStaleRead`, and the simulation's `TestAFrozenWriterAnswersNoStaleReadBesideACopyOfAMember`.
