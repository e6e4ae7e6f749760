# After an old copy of storage, a tenant with no trail skips a migration

Status: open
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading.

**How it showed.** A tenant keeps a migration that the plan has lost, and counts the next new one as applied. It must have taken no migration since level 3, and stay cold while the plan grows again, or the cluster must be below that level.

**Cause.** [Only a trail](old-copy-runs-migration-twice.md) shows that a count is of other steps, and this tenant has none.

**Why it is open.** Its list has the names, but its own SQL can change that, so going by the list would let SQL hold a tenant or undo its count. Adding each group's whole folder first, as the runbook says, avoids it.

**Tests.** Its case in `openbugs`, which stays below level 3.
