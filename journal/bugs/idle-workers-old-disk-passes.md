# On S3, a two-minute-old copy of an idle worker's disk could pass for the real one

Status: fixed
Area: replication
Severity: loss

The author of the change had written it down as a limit. An independent reviewer (a model) showed by reading that release 0.5.0 keeps those commits. No release had it.

**Symptom.** Two idle workers get their first replicas, acknowledge a commit, and die before their next notes are stored. One comes back on a copy of its disk from a minute before, and the other does too, or on an empty disk.
The copy's replica counted as empty and not as lost, so the tenant would have gone on without the commit, and with no warning. In 0.5.0 only a copy from the last 5 s passes.

**Cause.** To save writes, a worker with no replicas noted its log only every two minutes, and no commit waits for a note.

**Fix.** Every worker notes every 5 s again. [The journal](../shared-chores.md#an-idle-cluster) says why the first commit doesn't wait instead.

**Test.** `TestAnIdleWorkerKeepsNotingItsLogOnS3`.
