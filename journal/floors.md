# A floor in the head, and the old states that still pass

## The problem

A copy of a worker's disk from after its last note passes for the disk. That should cost at most the commits since the copy. But if the lease changed in between, the copies lack the new replicas and report them as empty.
The tenant then loses everything since its checkpoint, up to 15 minutes, although each copy has those records in its earlier replica.

| Option | |
|---|---|
| Use the earlier replica's records | The later lease may have dropped them, and told a client that they weren't applied |
| Count a member as lost if its earlier replica goes beyond every log heard of | A writer that replaces a standby carries uncommitted records over with no fsync (T6). A power cut just then would need the operator |
| Note the log before each lease's first head | Every failover waits for three more writes to storage |
| **Name in the head the last txid that the lease took over** | Chosen, as T8. Two members have that on disk before the head is sent (T4), so only two bad disks can hide it |

It costs a few bytes in the heads between a change of lease and the next checkpoint, and no call. Those heads have version 4, so they wait for level 3.
It needs no note and no witness, so it also holds for copies from a time without notes. Nothing says which two members had the floor, so the error names them all.

`go run ./model -trace -run note/off/T8` loses a commit without the rule, and so does the simulation with `t8` off. `TestCopiesFromJustBeforeAChangeOfLeaseDropNothingThatItTookOver` has the shortest case.

## What still passes

A developer (a model) checked the arguments for the other old states that pass for current, by reading and without new runs.

| State | Verdict |
|---|---|
| Two workers' copies from just before a commit | [The argument](old-disks.md) holds for that commit. It never held for earlier ones, which is what the floor mends |
| A copy of storage that lacks only its last second, after every worker has crashed | It is what a crash a second earlier would have left. To tell them apart, every head would have to be fsynced on a worker too before anything relied on it. That costs an fsync in each wake, sleep and checkpoint, and has since been built. Idle workers now write notes, so a copy of idle storage is soon found out too |
| A snapshot of a machine with its memory or `/dev/shm` | With its memory, the process can't tell it from a pause, and pauses must be borne. Its peers could tell only if they never forgot what it had acknowledged, and a takeover is needed just when one of them is gone. The way out is to wait for every member, which ends failover |
| A replaced host that starts again | To storage and its peers, that is the same as an operator who brings the real directory back after a mistake, and that must work. It costs no commit, since a member in another directory counts as lost (T2) |

A second developer (a model) ran the last three, and each has its own entry: [the copy of storage](bugs/last-seconds-copy-of-storage-passes.md), [the snapshot](bugs/snapshot-with-memory-loses-commits.md) and
[the replaced host](bugs/replaced-host-ousts-its-replacement.md). The last verdict holds only while the replacement is down.

## A superseded writer's files

Such a writer's write or deletion of a file may take effect although it is refused. On S3 no fix is possible: a request can be conditional only on its own object, and a writer may be paused between its read of the head and its request.
Paddock's stores could narrow the window with a round trip before each change, but a claim could still come between the two.

Neither can be seen. No later head names a file that the writer stores, since its publish is refused, and it deletes only files that its own settled head has given up (F4), which no successor can name again.
It is [an open bug](bugs/superseded-writer-stores-its-file.md) all the same.
