# A tenant that went to sleep as astray failed every later `migrate add`

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** After the whole folder had been added again, `add` went on advising just that, and queries across tenants failed.

**Cause.** Only a writer counted such a tenant anew, and nothing woke it.

**Fix.** The status and queries read its stored list, and a sweep wakes it. The status has two seconds for that, so the error also advises a sweep.

**Tests.** `TestAColdTenantIsCountedAnewOnceThePlanIsWhole`.
