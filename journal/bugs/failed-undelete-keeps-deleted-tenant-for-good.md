# An undelete that fails keeps the deleted tenant's tags for good

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model). An undelete at a txid that the tenant never had was refused. Its tags with no end then outlived the retention. No release had this bug.

**Cause.** The undelete marked the deleted tenant's record before it had checked anything.

**Fix.** The mark is the last step before the new head. To mark afterwards would lose the tags in a crash. So if storage fails between the two, the tags stay, and `tenant deleted` shows that.

`TestOnlyADeletedTenantThatCameBackKeepsItsTagsThatHaveNoEnd` shows it.
