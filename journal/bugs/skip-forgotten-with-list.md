# The skip of a later migration was forgotten with the list

Status: fixed
Area: migrations
Severity: loss

**Found by** a reviewer of the code (a model), who then ran it.

**How it showed.** A tenant that had skipped a migration behind a paused one dropped `libsql_migrations`, and then ran it.

**Cause.** Only the list knew of a skip other than of the next step.

**Fix.** The progress has the set of later steps that the content has. See [the count of migrations](../levels.md).

**Tests.** `TestWhatATenantDoesNext`, "it skipped a later step".
