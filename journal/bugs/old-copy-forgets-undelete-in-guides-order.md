# An old copy of storage forgets an undelete, and the confirmation then ends the tenant's tags

Status: open
Area: tenants
Severity: loss

- Symptom: A tenant's own tag with no end, from before it was deleted and undeleted, leaves the cluster, and then the backup at a prune
- Trigger: Storage goes back to between the deletion and the undelete, the retention has passed since the deletion, and you confirm before you restore the tenant
- Remedy: Before `paddock migrate confirm`, look in `paddock tenant deleted` for tenants that you had undeleted, and restore or undelete those

**Found** by an independent tester (a model), while trying [the fix for a restore that comes in time](old-copy-forgets-undelete.md).

**Cause** The mark that keeps an undeleted tenant's tags went back with storage. So the confirmation lets the janitor end the deleted tenant, and the backup takes that end for a rightful one.

**Why it is open** If the backup kept such tags after any loss, it would keep every deleted tenant that had one until its name is purged. Workers could remember undeletes as they do shreds, but that hasn't been tried.
