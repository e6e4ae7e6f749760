# One damaged byte in a deleted tenant's record has the janitor erase its ten-year tag

Status: fixed
Area: tenants
Severity: loss

**Found** by an independent tester (a model). One bit was flipped in the settings within a deleted tenant's record. When the retention ended, all its files were erased, and the status said that all was well.

**Cause.** The janitor discarded the error of reading the head, and so saw a tenant with no tags, under the default retention. Other callers discarded it too.

**Fix.** The error is now part of what the tenant keeps (`Keeping.Damage`), so even a caller that drops it keeps everything. The status names the tenant. A purge erases tags that damage hides only with `--tags .unreadable`. [The design](../who-may-destroy.md) has the options.

`TestNothingOfADeletedTenantIsErasedWhileItsRecordIsDamaged` and `TestAPurgeErasesTagsThatDamageHidesOnlyIfItSaysSo` show it.
