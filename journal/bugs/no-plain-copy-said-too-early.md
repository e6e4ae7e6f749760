# The status said that no plain copy was left, while workers' logs had a purged tenant's rows

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in release 0.6.0.

**Symptom.** The line came two seconds after `group encrypt`, if the group's plain tenants had been purged just before.

**Cause.** The hour that disks take to forget was awaited only if a pass had seen something plain.

**The fix.** It is awaited unless the group is known never to have had a tenant. The cluster record lists such groups, until any group is deleted, and a group's first tenant costs one change of the record.

**The test** is `TestTheStatusWaitsForDisksToForgetATenantThatWentBeforeTheOrder`.
