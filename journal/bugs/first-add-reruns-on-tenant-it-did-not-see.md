# A first `add` ran migrations again on a tenant that its look had missed

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant with `d1_migrations` went from 700 cents to 70,000, if it sorted after 1,000 others, was deleted, or had a writer of 0.4.0.

**Cause.** The [first fix](unread-tools-table-reruns-migrations.md) had writers look for such a table only under a baseline. The look before `add` took errors, its limits and an old writer's empty answer for no doubt.

**Fix.** From level 3 a writer holds such a tenant with no baseline too. Before that level, `add` also looks at deleted tenants, and refuses unless it has read all. A large group then needs `--has none`.

**Tests.** `TestAWriterHoldsAToolsTenantThatNobodyHasSpokenFor`, `TestBeforeTheThirdLevelALookMustMissNoTenantAndCanBeAnswered`.

The second test went with level 2, since a writer now always holds such a tenant.
