# A new group that fills up during a move keeps its copies of purged tenants

Status: open

**Found** by an independent tester (a model), who ran what [the fix for a stuck batch](purge-misses-waiting-batch.md) lists as not covered.

**Promise** Within a minute of a purge, the content is gone from the stores' files.

**How it shows** A group is added, and its disks fill in the middle of a batch. Tenants of that batch are purged, as the status advises for a full disk. After 70 s their rows are gone from the old group, but still in the new one's packs, where they also keep their room. No call serves them.

**Cause** A store drops its copies of deleted files only while it works on their batch, and a full store works on none (`mover.leads`). `dropPassing` runs on a full store too, but only for slots that are owed to a later group.

**Not fixed** Nothing was tried. `dropPassing` could also list the slots that the group is owed, if the store doesn't lead.

**Case** `openbugs/cases/full_group_keeps_purged_tenant.py`. With room on the disks, the rows go at once.
