# A plan took workers' flags that overrode it, or with which no worker starts

Status: fixed
Area: operations
Severity: outage

**Found** by an independent tester (a model). `fleet plan` took `-- --standbys 3`, a `--tls-cert` with no key, and `--name` or `--secret`. The mistake showed only when the hosts restarted.
A `--storage` after the `--` also passed the guard against changing a cluster's storage.

**Cause** The plan parsed the flags, but checked none of their values, and put them after its own.

**Fix** It runs the worker's own check on them, and refuses those that say who a worker is or in which cluster.

**Test** `TestMistakesInWorkersFlagsAreRefusedAtOnce`, in `e2e`.
