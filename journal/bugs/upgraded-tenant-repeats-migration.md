# After the upgrade from 0.1.0, a tenant's own SQL could still make it repeat a migration

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** An upgraded tenant deleted a row of its list, was held as `unlisted`, and its release ran that migration again.

**Cause.** The mark that a level came from 0.1.0 was cleared only when the level rose.

**Fix.** The first look at the list ends it. A release of an `unlisted` tenant needs `--has`. See [the count of migrations](../levels.md).

**Tests.** `TestAListThatAgreesEndsTheDistrustOfTheFirstRelease`, `TestEveryReleaseKeepsItsLevelsAndHolds`.
