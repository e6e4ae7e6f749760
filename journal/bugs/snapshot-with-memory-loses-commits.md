# A machine's snapshot that includes its memory can pass for current, and lose commits

Status: limit
Area: replication
Severity: loss

- Symptom: An old snapshot of a machine passes for current, and commits are lost
- Trigger: The snapshot includes its memory, and no node that has heard from it since is still running, or its clock has caught up
- Remedy: Boot it afresh, and empty its nodes' directories

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A commit is on its writer and one standby. All other nodes go down, and the standby is put back to an earlier state of its disk and memory. With the writer still off, the tenant fails over without the commit.
With the disk alone, it waits for the writer and loses nothing.

**Cause.** A running process, or its page in `/dev/shm`, is the proof that a disk is no copy.

**What was fixed.** A second developer (a model) checked [the argument](../floors.md#what-still-passes) that this is the same as a pause, and found it too wide in two ways.

| State | What now tells it apart | Test |
|---|---|---|
| Files that are copied back into `/dev/shm` | A witness holds its file's time of change, which a copy can't keep. The first case did this, and now passes | `TestAWitnessThatWasCopiedBackProvesNothing` |
| A process that resumes from a snapshot | A pause makes no process younger. A peer refuses one whose greeting is younger than its pings have been, and it then erases its witness and exits | `TestAProcessFromASnapshotIsToldSo` |

Both only withdraw a proof or end a process, so no rule of the protocol changed. They cost a few bytes in each greeting from level 3. We had no hypervisor, so the second was never tried on a real snapshot.
It misses a process whose monotonic clock has caught up by the time it calls.

**Why the rest can't be fixed.** If no running node has heard from the machine since its snapshot, all that runs is exactly as if the commit had never been made. That is a crash of every process, with the writer left off, which must be served.
The case now shows this, by writing the old page back through a mapping.
