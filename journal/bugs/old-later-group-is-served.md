# Running workers serve an old copy of a later group of stores, and their writes end the alarm

Status: open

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

The expected failure [`old_later_group_is_served.py`](../../openbugs/cases/old_later_group_is_served.py) shows it.
