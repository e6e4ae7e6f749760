# A tenant that was held as astray counted as having the migration that it lacked

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** After an old copy of storage and an `add` of one file, a query across tenants mixed dollars with cents, a fix in cents ran on dollars, and `roll-back` undid commits from before another migration.

**Cause.** Queries and `migrate tenants` went by the count, which is an index into a plan that had been lost.

**Fix.** Such a tenant is behind for every query and fix, cold or not. `roll-back` names it and leaves it alone, unless [its trail shows the commit](readded-folder-misleads-roll-back.md). A query now also reads the list of each cold tenant that has no trail.

**Tests.** `TestAQueryTakesATenantAstrayForBehind`, `TestAStepsCommitIsFoundByItsNameOrNotAtAll`.
