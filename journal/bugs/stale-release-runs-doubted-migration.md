# An old `release --has`, run again, lets a migration apply twice

Status: fixed
Area: migrations
Severity: loss

**Found** by a reviewer (a model), from a lead that called it harmless: `--has` with a name below the tenant's count succeeded, and lowered nothing.

**Cause.** Any `--has` also vouched that the tenant lacks its next migration, whichever that was by then. So a script that ran an earlier release again ended a later hold, or prevented it,
and the tenant ran a migration that another tool's table showed as applied. And an operator who rightly said that a tenant had fewer than its count wasn't told that those would never run.

**Fix.** Such a release is refused if the tenant is held, with the name of the migration that it counts as having. Otherwise it does nothing, so repeating a release that worked still succeeds.
`TestAReleaseThatIsRunAgainDoesNotSpeakForALaterStep` shows it. `TestAReleaseNeedsToKnowWhatTheTenantHas` had expected lower names to pass, and now tries every name against the count.
