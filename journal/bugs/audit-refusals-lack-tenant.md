# The audit log didn't say which tenant a refused SQL request was for

Status: fixed
Area: access
Severity: minor

**Found** by an independent tester (a model), whose 401s and 403s were logged under no tenant, or the token's.

**Cause** The request's tenant is set only once its token has passed. A shared connection's own refusal had no event.

**Fix** A refused request takes the tenant of its path, and that refusal is logged. A call whose body names the tenant is logged under it, and a search by tenant also finds the fork or undelete that made it, and a dry run on it.

**Test** `TestTheAuditLogHasEachStatementAndRefusalUnderItsTenant`, in `e2e`.
