# A rollback didn't name cold tenants that had the migration from a template

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** It exited 0. A tenant that had had no request yet kept the bad migration, and the status counted it as pending.

**Cause.** Such a tenant's head says level 0 until it first opens.

**Fix.** The status and the list of takers read the template's tables in its place, once a call, and wake nobody. Storing a level with the template would have missed earlier templates, and migrations that are added after it. A fork or an undelete with no count is examined at once. The command also names the templates.

**Tests.** `TestARollbackKnowsWhoHasAMigration`.
