# `backup check --json` listed no problem for lost events

Status: fixed
Area: backups
Severity: minor

**Found by** an independent tester (a model), who saw it once.

**How it showed.** The command exited with 1, and printed `"problems": []`.

**Cause.** The loss was only in the error.

**Fix.** It is listed under the name `the audit log`.

**Test.** `TestACheckListsLostEventsAmongItsProblems`.
