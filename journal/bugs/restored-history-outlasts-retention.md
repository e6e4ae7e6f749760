# A restored tenant keeps its history for a retention that has been lowered

Status: fixed
Area: tenants
Severity: leak

An independent tester (a model) suspected it from the code, and a developer (a model) showed it on real processes.

**Promise** History expires with the retention, for cold tenants too.

**Steps** Lower the retention during a `restore-cluster`. A tenant that appears after the janitor's next round keeps its old files until the earlier retention is over.
By the code, so does one whose copy is from before a lowering in the old cluster, since a backup takes a head for unchanged whatever its sweep time.

**Cause** A head has the time of the janitor's next visit. The janitor corrects those times once for each lowering, and did so while the new cluster was still empty.

**Fix** The end of a restore counts as a lowering. The first idea was to compare sweep times in the backup. That would mend neither earlier snapshots nor a lowering during the restore.

**Cost** The janitor lists all heads once after a restore.

**Test** `TestARestoredTenantsHistoryEndsWithALowerRetention`, which fails without the fix. Its first form deleted a row, and failed with the fix too: SQLite keeps free pages, so nothing expired.
