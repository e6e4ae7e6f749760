# A failure on an open tenant went uncounted if its head couldn't be read

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model), in the check of a fix. No release has it.

**How it showed.** `migrate add` exited with 0, though the migration had failed on that tenant.

**Cause.** The status [passed over every such name](unreadable-head-fails-migration-commands.md), even if its writer had reported.

**Fix.** It goes by the writer's report, if there is one.

**Test.** `TestAnOpenTenantsFailureCountsThoughItsHeadIsUnreadable`.
