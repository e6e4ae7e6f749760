# Two runs of `tenant restore` that started with one new log restored tenants twice

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Both exited with 0, and the tenant had two restores. A commit between them would have been undone.

**Cause.** Each run found no file, drew a key of its own, and replaced the other's log.

**Fix.** The log is read or started under a lock on the file, so all runs get the first one's key.

**Test.** `TestRunsThatStartTogetherShareTheirLogsKey`.
