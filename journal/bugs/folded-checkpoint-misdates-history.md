# An export or a fork at a time lacked earlier commits, if the tenant came from a continuous backup

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A tenant got keyed requests that changed nothing, and then five inserts. `backup export --at-time`, for a time after those, succeeded with none of the rows.

**Cause.** Only a change has a date. If one of `Fold`'s checkpoints fell on a record that changed no page, it got the time of the restore, though the commits after it have earlier ones.
The search by time needs rising dates, and stopped before that checkpoint.

**Fix.** `Fold` ends a batch only at a change, or at the last record. For tenants that 0.4.0 has restored, the search takes a checkpoint's date only as the place to begin, and reads on until it meets a commit after the time.

**Test.** `TestARestoredTenantHasItsCommitsAtTheirTimes`, which also cuts the records where 0.4.0 did.
