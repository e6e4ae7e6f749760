# An old copy of storage lacks a group's tag that was made after it

Status: open
Area: storage
Severity: loss

- Symptom: `TENANT@TAG` says that there is no such tag, and the status names it as lost
- Trigger: You go on with a copy of storage from before the tag was made
- Remedy: Read it from a backup, which keeps it. If no commit from before its time is lost, make it again with the `--at-time` that the status gives

**Found** by a reviewer of the manual (a model).

**Cause.** A pending tag is one entry in the cluster record, and goes back with that.

**What was tried.** Workers remember the entry, and could put it back as they do a hold. But a tenant that is cold in the copy looks the same whether or not it had commits between the copy and the tag, and only the lost storage knew.
So the tag would either name other books, or be `lost` for every tenant, and then block its name and each tenant's expiry. Instead the status gives its time, and [no prune takes its last copy](prune-erases-lost-group-tag.md).

The expected failure [`old_copy_lacks_later_group_tag.py`](../../openbugs/cases/old_copy_lacks_later_group_tag.py) shows it.
