# A plain `tag delete` gives up the last copy of another tag of that name

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Storage went back, and only the backup had `acme@closed`, which was kept for ten years. The operator made `closed` again and deleted it, and the next prune erased the first. No release had this.

**Cause.** The deletion left a waiver by name, which covered every earlier tag of that name.

**Fix.** A tag's deletion waives only that tag's id, and covers a copy that is still to be kept only with `--purge`. Only the purge of a tenant goes by names, since the operator gives those for tags that the cluster lacks.

**Test.** `TestNoPlainDeletionGivesUpATagThatStorageHasLost`.
