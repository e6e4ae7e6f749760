# A backup silently drops a deleted tenant's ten-year tags when storage has lost them

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). A tagged tenant was deleted, and storage went back to before its creation. The next run left it out, and a prune destroyed the last copy. The same happened to a live tenant that had lost only a tag, and to one that `backup restore` had replaced.

**Cause.** Runs took a deleted tenant's absence for its purge. Copies were set aside only for their commits, and those expired after eight days whatever tags they had.

**Fix.** A copy with a tag that is still to be kept leaves the index only if storage has the tenant's record, and the name has had no loss. A copy that loses a sealed tag is set aside, and after a loss no prune takes the last copy of a tag. A purge that names the tag leaves a waiver, which lets it go. One such tag keeps all the other copies that were set aside with it.

`TestABackupKeepsTheTagsThatStorageHasLostUntilAPurgeNamesThem` shows it.
