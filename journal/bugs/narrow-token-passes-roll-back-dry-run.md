# A rollback's dry run succeeded with a token that couldn't roll back

Status: fixed
Area: migrations
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** With only the scope `migrate`, `--dry-run` exited 0, and the real run paused the migration and restored nobody.

**Cause.** A refusal counted as one tenant's own trouble.

**Fix.** The command stops at a refusal, before it pauses, and names the three scopes. A token that lacks only `data` still passes the dry run, since nothing but a restore shows that.

**Tests.** `TestARollbackKnowsWhoHasAMigration`.
