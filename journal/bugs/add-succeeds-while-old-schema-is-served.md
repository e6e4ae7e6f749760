# `migrate add` succeeded while a cut-off worker served the old schema

Status: fixed
Area: migrations
Severity: wrong

**Found by** the developers (models), who had documented it.

**How it showed.** A writer that reached its standbys and not storage kept its tenants unmigrated. The command named it, and exited 0, so a deploy script went on.

**Cause.** A silent worker counted as a remark. Yet such a worker can't tell its own cut from an outage of storage, in which it must serve.

**Fix.** The command's answer is made true. With a silent worker it waits 10 s, and has each open tenant's writer confirm the plan's revision. That replaces a writer that is gone, and fails on one that is only cut off. Failing on every silent worker would have stopped all deploys while one machine is down.
It costs 10 s for each such command while a worker is down and not removed. One gap was left at first: a worker that had just got storage back could wake a cold tenant before its next read of the record. Now a tenant wakes only with a plan that is at most 9 s old, which is within the command's wait.

**Tests.** `TestAddingNeverSucceedsWhileAnOldSchemaIsServed` and `TestATenantWakesOnlyWithARecentPlan`.
