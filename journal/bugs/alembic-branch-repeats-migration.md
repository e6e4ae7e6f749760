# Paddock repeated the first revision of a branch that Alembic had run

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model) who [checked another's table of frameworks](../framework-lists.md), before the release.

**How it showed.** A tenant had two revisions of a branch. Paddock was given the first as `alembic upgrade --sql` writes it, and 700 cents became 70,000.

**Cause.** Alembic lists only each branch's last revision, and starts a branch with a plain `INSERT`. That row looked new once Alembic had gone past it.

**Fix.** After such an `INSERT`, no head that the tenant had before may be left, since any could be further along that branch. Otherwise the `INSERT` must name the heads in a filter. A file that also merges the branch passes as Alembic writes it. Refusing every plain `INSERT` would have been simpler, but stops that usual case. The cost is one edit for each branch that stays open.

**Test.** `TestABranchOfAlembicsMustSayWhatItFollows` in `e2e`.
