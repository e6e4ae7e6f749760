# The audit log didn't say which tenant was copied through a URL without its name

Status: fixed
Area: access
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** `audit --tenant acme` showed neither `/changes` nor `/pull-updates`, if the URL left out `/db/acme`.

**Cause.** An event's tenant came only from the path or the body.

**Fix.** Every event that names no tenant gets its token's. Older events of a tenant's own token are found by that token. Those of a provider's token have no trace of the tenant.

**Test.** `TestTheAuditLogNamesTheTenantOfACopyAndOfAChangeOfSchema`.
