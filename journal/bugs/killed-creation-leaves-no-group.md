# A worker that dies as it makes a tenant can leave it in a deleted group

Status: fixed
Area: tenants
Severity: minor

**Found** by the author of [`group delete`](../groups.md#making-and-deleting-one), and shown by an independent tester (both models). A delete can't see a creation or an import that is under way, so that makes the group again once it has stored its head.
If its worker dies between those two writes, the tenant exists and its group doesn't. The tenant works, but without the group's default limits. Such a group had no migrations.

**Cause.** No write covers both a head and the cluster record, and only the creation's own worker knew what the group had been.

**Fix.** The record remembers the last 100 deleted groups. Whoever opens or lists a tenant of one makes the group again, as the creation would have. So no request to the tenant runs without its limits, and no listing names a missing group.
Until either happens, `group list` lacks the group, and a query across tenants reads that cold tenant under the cluster's limits. `TestAGroupComesBackForATenantWhoseCreationWasCutShort` shows it.

A second look at the record just before the head is stored would only have narrowed the gap, and would have needed a hook in each way of creating.
