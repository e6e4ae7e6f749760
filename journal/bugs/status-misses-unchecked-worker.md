# The status says nothing of a worker whose first check of storage hasn't passed

Status: fixed
Area: operations
Severity: wrong

The developer (a model) who fixed [starts on a slow bucket](slow-bucket-stops-starts.md) noted what was left. A worker's first check of storage has 5 s. If single reads take
longer, it never passes, and the worker serves nothing. It reports nothing to the status meanwhile, so a rolling restart could go on to the next worker.

**How it showed, once run.** With `--storage-delay 2.7s` on one restarted worker, its enrolment never fits its time. It is named as cut off for some seconds, and then the status says "All is well".
With slower reads it stays named as cut off.

**Fix.** A worker reports that it is unchecked until it has enrolled, and whenever storage has yet to pass its check. The status lists it as still starting, and doesn't count its failure domain.

**Test.** `TestTheStatusNamesAWorkerThatHasNotGotThroughItsChecksOfStorage` in `e2e`.
