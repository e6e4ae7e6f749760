# An interrupted backup forgets that a tenant has lost history

Status: fixed
Area: backups
Severity: wrong

**Found** by a reviewer (a model), from a lead. A run fails once for a tenant whose history lacks a file for good. If that run was interrupted after saving its progress, the next one succeeded, and only the log had a word of it.

**Cause.** The progress had the tenant's entry, marked as checked, but the list of gaps was only in memory.

**Fix.** The progress names those tenants too. Earlier programs ignore the field. `TestAGapThatAnInterruptedRunFoundIsReportedOnceByTheNext` shows it.

**More of the kind.** A snapshot beside a follower never reported such a gap, since the follower had done the copying. A tip now names those tenants until a snapshot has that tip, through restarts too.
`TestASnapshotBesideAFollowerReportsLostHistoryOnce` shows it. History that is only out of reach fails no such snapshot, since [the follower goes on trying](follower-never-fetches-missed-history.md).
