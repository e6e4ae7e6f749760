# A machine's snapshot that includes its memory passes for current, and loses commits

Status: open
Area: replication
Severity: loss

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A commit is on its writer and one standby. The writer goes down, and the standby is put back to an earlier copy of its disk and of `/dev/shm`. The tenant fails over without the commit. With the disk alone, it waits for the writer and loses nothing.

**Cause.** A page in `/dev/shm` is the proof that a disk is no copy. The copy must also be from after the worker's last note in storage.

**What was tried.** No fix was attempted. We checked [the argument](../floors.md#what-still-passes), and it holds for a whole machine's snapshot, which is the same as a pause to all who still run. It doesn't hold for files that are copied back into `/dev/shm`, as in the case: a proof in memory that has no file, such as a System V segment, would escape that. But a container's restart would usually lose it, and it would leave the likelier snapshot as it is.
