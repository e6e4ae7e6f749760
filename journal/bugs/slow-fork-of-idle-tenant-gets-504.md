# A fork that outlasted its source's idle time got 504

Status: fixed
Area: tenants
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** With slow storage and a source that had no other request, a fork got `OUTCOME_UNKNOWN`, though the copy was whole.

**Cause.** Only SQL kept a tenant open. The source went to sleep during the fork, whose receipt could then not be logged.

**Fix.** Every operation counts as work: see [long-migration-never-ends](long-migration-never-ends.md). A counter alone leaves a gap, since an operation can begin just after the
last look. So the tenant raises `dozing` before it looks, and an operation counts itself before it looks at `dozing`. One of the two sees the other.
An operation that loses waits for the sleep, and wakes the tenant again. SQL needs no such gate: it has had no effect by then, and is run again.

**Test.** `TestAForkOutlastsItsSourcesIdleTime`.

Its test failed once on a busy machine, with a fork that had succeeded. It stalled the next read of any name, which may be one that reopens the source. It now stalls the read of the fork's own name, as it was meant to.

**Checked** by a developer who did not write the change (a model). It is as strict, and fails with `OUTCOME_UNKNOWN` if `isIdle` ignores operations.
