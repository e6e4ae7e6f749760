# A worker that dies as it makes a tenant can leave it in a deleted group

Status: open
Area: tenants
Severity: minor

**Found** by the author of [`group delete`](../groups.md#making-and-deleting-one), and shown by an independent tester (both models). A delete can't see a creation or an import that is under way, so that makes the group again once it has stored its head.
If its worker dies between those two writes, the tenant exists and its group doesn't. The tenant works, but without the group's default limits. Such a group had no migrations.

**Why it stays open.** No write covers both a head and the cluster record. The client has had no answer, so it knows that it must look.
