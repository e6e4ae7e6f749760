# A tag that has ended by `tag keep` keeps purged tenants in the backup

Status: open
Area: backups
Severity: leak

- Symptom: Every prune spares some copies as the last of a tag that storage may have lost, and a purged tenant can be exported from them
- Trigger: The cluster has once accepted a loss. A tag with no end is backed up, gets an end, and reaches it before the next run
- Remedy: Delete the object that the prune names

**Found** by an independent tester (a model).

**Cause** The copy has the tag with no end. An expiry leaves no waiver, so after a loss the backup can't tell that the tag went by right.

**Why it is open** `tag keep` would have to leave a waiver that takes effect at the new end, unless that moves again. That hasn't been tried.
