# `paddock audit` didn't say whose schema was changed

Status: fixed
Area: access
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** The line of a `SCHEMA` event had no tenant, and nor had that of SQL on a read-only name.

**Cause.** The command printed the tenant only for the action `SQL`.

**Fix.** It prints it unless the action's path begins with it.

**Test.** `TestTheAuditLogNamesTheTenantOfACopyAndOfAChangeOfSchema`.
