# Pruning a place that was also the cluster's storage deleted the live tenants' files

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), by giving both the same S3 URL.

**Cause** Storage and backups both use `files/`, and a prune deleted whatever no snapshot named.

**Fix** A prune [deletes only its own forms of key](prune-deletes-foreign-files.md), and a run refuses a place that has a cluster's identity.

**Test** `TestPruningDeletesOnlyWhatARunWrote`.
