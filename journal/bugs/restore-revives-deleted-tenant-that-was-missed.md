# A restore of the cluster brings back a deleted tenant that its run missed

Status: open
Area: backups
Severity: wrong

A developer (a model) noted this cost of [another fix](failed-fetch-drops-deleted-tenants-last-commits.md). No fix has been tried, and no test shows it.

**Cause** A run that can't read a deleted tenant's last commits counts it as missed, and keeps its earlier copy in the snapshot, like a live tenant's.
