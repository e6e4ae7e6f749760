# The status says nothing of a worker whose first check of storage hasn't passed

Status: open

The developer (a model) who fixed [starts on a slow bucket](slow-bucket-stops-starts.md) noted what was left. A worker's first check of storage has 5 s. If single reads take
longer, it never passes, and the worker serves nothing. It reports nothing to the status meanwhile, so a rolling restart could go on to the next worker.

No test shows it: it was noted with a fix, and never run.
