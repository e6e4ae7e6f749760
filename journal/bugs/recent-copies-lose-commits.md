# Two workers that go back to recent copies of their disks lose commits unnoticed

Status: open

Developers (models) reasoned it out while designing [what happens to lost directories](../lost-directories.md).

A commit is acknowledged once two of a lease's three workers have fsynced it. If those two are both put back to copies of their disks from after the lease began,
the tenant opened without the commit, and nothing said so. Up to 15 minutes of commits, those since the last checkpoint, could go that way.

## Narrowed

The proof that no rule could notice compared only the workers' disks. Storage survives such a restore, and can tell if it has been told. So a worker that has taken records notes there, every 5 s,
how far its log is on disk (`internal/cluster/lognote.go`). A start that finds a shorter log in the same directory counts its end as [damaged](damage-before-a-record-loses-it.md), which the protocol and the model
know already: with two such members the tenant waits, until the real disks return or the operator accepts the loss. A note is only ever behind the disk, so no power cut raises the alarm.

`TestATenantWaitsIfItsWorkersGoBackToCopiesOfTheirLogs` in `e2e` shows it. Without the note it reads 1 row, and no error. `TestALogThatEndsBeforeWhatItHadReachedIsDamagedForGood` has the exact bound.

**Cost.** A worker that takes records makes a read and three small writes to storage every 5 s, one of them its mark. An idle one makes none, and no commit waits. A start without storage takes 3 s longer.
A log doesn't say whose records it lacks, so every tenant of two such workers waits, even one that has lost nothing.

The note isn't part of the worker's enrolment, since a retry could then publish two contents under one version. Comparing the worker's mark with its enrolment would need no new writes, but a crash can leave that behind too.

## What is left

| Copies | Why |
|---|---|
| From after the last note | In one run two members fsync a commit, and are restored from just before it. In another the power fails before the commit. Every disk and storage are the same in both, and the second must serve. To end that, each commit would have to wait for storage, or for all three members |
| Restored along with storage | Nothing survives that could tell |
| Started while storage doesn't answer | The worker must still answer fences, or one that alone lacks storage would hold up its tenants' takeovers |

The expected failure [`recent_copies_lose_commits.py`](../../openbugs/cases/recent_copies_lose_commits.py) shows the first.
