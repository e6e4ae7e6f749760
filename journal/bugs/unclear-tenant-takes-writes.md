# A tenant that was held as unclear took writes that the migration in doubt never converted

Status: fixed
Area: migrations
Severity: wrong

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it showed.** Another tool had converted a tenant to cents. The same migration was then added paused, and the tenant was held as `unclear`. The old application's write in dollars succeeded, and after `release --has` nothing converted it.

**Cause.** `Plan.Behind` refused such a tenant's writes only once the migration had been rolled out to it.

**Fix.** It refuses at once if a tool's table has a row for this very migration, until the tenant is released or the operator says `pause --stay`. The stored doubt has said so since 0.4.0, so no format changes.
Refusing for every doubt [was rejected before](../behind.md#wrong-guesses), since `add --paused` would stop each tenant with an odd row in its tool's table. Paddock can't guard a write from before it has heard of the migration.

**Test.** `TestATenantThatAToolHasTakenPastAPausedStepIsBehind`.
