# A worker that woke from a pause ran abandoned calls, over later ones

Status: fixed
Area: operations
Severity: loss

**Found by** an independent tester (a model). 0.4.0 has it too.

**How it showed.** `tenant restore` went to a paused worker and failed. It was run again, and the application committed. The worker then resumed and restored the tenant once more, which undid that commit.
An abandoned `retention 1h` overrode a later `retention 30d` in the same way.

**Cause, fix and test** are those of [the late purge](paused-worker-purges-later-tenant.md). The tester's script for this one passes too.
