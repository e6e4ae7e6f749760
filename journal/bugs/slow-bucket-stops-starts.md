# While storage is slow, a restarted worker serves nothing, and the status says "All is well"

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it. The check for [an old copy of storage](old-copy-of-storage-accepted.md) brought it in: 0.2.0 serves after 3 s. It breaks these promises:
under one fault every tenant is served again in 10 s; and "All is well" means that no worker is down, slow or starting.

## How it showed

1. Start ten workers on S3. Make the bucket take 600 ms for each read.
2. Restart one worker, and query a cold tenant through it. Then move a tenant to it.

It logs "serving", but every query fails for the 45 s of the run, and the move gets 504. The others serve, and the status says "All is well", so a rolling restart would go on to the next worker.
The control takes 100 ms.

## Cause

`Binding.check` has 5 s for all its reads, and `compare` (internal/cluster/mark.go) makes them one after another: the identity, its own enrolment and those of eight others.
So it can't pass once a read takes 500 ms, and each try starts afresh. A worker whose check has never passed reports nothing to the status.

## The fix

`compare` makes its reads at once, and the check of the marks has its own 5 s after that of the identity. So the number of workers no longer matters.
Cost: up to nine reads at a time, and no more reads than before.

The status [was mended later](status-misses-unchecked-worker.md).

`TestComparingManyMarksTakesAsLongAsOneRead` shows it.

The tester's own script, unchanged, passes with the fix.
