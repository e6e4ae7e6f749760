# Two workers that go back to recent copies of their disks lose commits unnoticed

Status: fixed
Area: replication
Severity: loss

Developers (models) reasoned it out while designing [what happens to lost directories](../lost-directories.md).

A commit is acknowledged once two of a lease's three workers have fsynced it. If those two are both put back to copies of their disks from after the lease began,
the tenant opened without the commit, and nothing said so. Up to 15 minutes of commits, those since the last checkpoint, could go that way.

## Narrowed

The proof that no rule could notice compared only the workers' disks. Storage survives such a restore, and can tell if it has been told. So a worker that has taken records notes there, every 5 s,
how far its log is on disk (`internal/cluster/lognote.go`). A start that finds a shorter log in the same directory counts its end as [damaged](damage-before-a-record-loses-it.md), which the protocol and the model
know already: with two such members the tenant waits, until the real disks return or the operator accepts the loss. A note is only ever behind the disk, so no power cut raises the alarm.

`TestATenantWaitsIfItsWorkersGoBackToCopiesOfTheirLogs` in `e2e` shows it. Without the note it reads 1 row, and no error. `TestALogThatReachesItsNoteExactlyIsWhole` has the exact bound.

**Cost.** A worker that takes records makes a read and three small writes to storage every 5 s, one of them its mark. An idle one makes none, and no commit waits.
A log doesn't say whose records it lacks, so every tenant of two such workers waits, even one that has lost nothing.

The note isn't part of the worker's enrolment, since a retry could then publish two contents under one version. Comparing the worker's mark with its enrolment would need no new writes, but a crash can leave that behind too.

## A start without storage

At first a start waited 3 s for its note, and then went on unchecked, since a worker must answer fences even if it alone lacks storage. An independent tester (a model) paused the stores
for the first 6 s of the workers' start. Copies that were 12 s old passed, and the whole table was gone.

The reasoning was wrong, because T2 bears one lost member. So a worker now answers as lost until it has read its note (`protocol/check.go`). The model holds with that in 6.6 million states, and loses a commit
within 26,000 if an unread note counts as none (`go run ./model -trace -run unread-note`).

| Option | |
|---|---|
| Start nothing until the note is read | After a power cut, one worker without storage would hold up every tenant that it had. It couldn't serve the status or `accept-loss --stores` either |
| Write the doubt into the log as damage, and take it back after the check | A second restart before the check would make it permanent. An ordinary slow boot would then need `accept-loss` |
| Keep the doubt in memory | Every start writes to a new segment, so a copy that restarts once more has grown past its note, and passes |
| **Keep in the log where it ended at the first unchecked start** | Chosen. It rides in the series entry, which every start writes anyway |

After a power cut all workers are unchecked for a moment, and the first to reach storage would have reported a loss. So a takeover asks such members again.
Every start now takes this one path, so the wait of 3 s and the check inside the log's replay are gone.

The log's branch moved from the label into the same entry. Before, a copy that was taken between the two writes had the damage but the old branch, and a copy of it could pass. Now one entry has both.
An independent tester (a model) added `TestACopyOfACopyIsFoundOutWheneverItWasTaken`, and judged `check_test.go` as strict as the test of the log's replay that it replaced.

`TestATenantWaitsIfItsWorkersGoBackToCopiesOfTheirLogs` now starts the workers while the stores are paused. `TestACopyIsFoundOutThoughItGrewAndRestartedUnchecked` and the simulation's
`TestCopiesThatStartWithoutStorageLoseNothingUnnoticed` cover the restarts.

## What no rule can notice

These are [limits of the guarantees](../../docs/internals/promises.md#where-safety-ends).

| Copies | Why |
|---|---|
| From after the last note | In one run two members fsync a commit, and are restored from just before it. In another the power fails before the commit. Every disk and storage are the same in both, and the second must serve. To end that, each commit would have to wait for storage, or for all three members |
| Restored along with storage | Nothing survives that could tell |
