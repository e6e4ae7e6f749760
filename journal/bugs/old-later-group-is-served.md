# Running workers serve an old copy of a later group of stores, and their writes end the alarm

Status: fixed
Area: storage
Severity: loss

An independent tester (a model) found it, in the fix for [an old copy of storage](old-copy-of-storage-accepted.md). It breaks these promises: a client sees its own acknowledged writes; and a
worker "holds storage to its own mark and other workers' at its start, after an outage, and every 2 s".

## How it showed

1. Start three workers and two groups of stores. Commit a row to a tenant of the second group, and put it to sleep.
2. Copy that group's directories. Commit a second row, and put the tenant to sleep.
3. Stop the group for 12 s, and start it on the copy. The workers keep running.

Only the worker that wrote last refuses. The other two count one row, and take writes. Those raise the tenant's head past the first worker's landmark, so it finds storage "right again",
and the status says "All is well". Nobody consented to the loss. The control starts the group on its own directories.

## Cause

`Binding.look` (internal/cluster/mark.go) seeks only the worker's own landmarks, and drops those that `askMarks` brings. `check` asks other workers only at the start. And a landmark
is a tenant's version, which another history can reach too.

## The fix

Each look now seeks the landmarks of the worker that it asked, and keeps one for each group, so a worker that wrote nothing there notices the outage too.
While a group is out, a worker asks eight others at each look, and no call goes to that group until it has shown all their landmarks. So nobody writes to the copy, and the alarm lasts.

`TestEveryRunningWorkerRefusesAnOldCopyOfALaterGroup` shows it.

## What is left

A group that is swapped within a few seconds may be back before a worker has noticed, and is then served until that worker asks the right one. Writes in that time can still pass a landmark, and end the alarm.
Closing that needs a head in each group that only one worker raises, and Paddock's own names are all in the first group. With more than nine workers, those who are asked are a sample.

The tester's own script, unchanged, passes with the fix.
