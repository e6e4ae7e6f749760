# With a short retention, a continuous backup lost commits that it had

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), also on release 0.4.0.

**How it showed.** With a retention of 20 s, a txid could be exported from the backup. After 100 s no snapshot had it, though nothing had been pruned.

**Cause.** A copy has only the history that its tenant has. A follower asked whether a new copy continues the old one's last commit, and not whether it still has the earlier ones. So commits that expired between two snapshots were gone, as were those since the last snapshot when somebody lowered the retention by mistake.

**Fix.** A copy is set aside if the next one's history begins later than both the latest snapshot and the tenant's last aside. A run that follows a stopped follower does the same.

**Cost.** With a retention below the time between snapshots, each busy tenant is set aside about once in each retention. Otherwise nothing changes. Until a place has its first snapshot, history from before the follower began may still expire from it.

**Rejected.** More frequent snapshots would merge every layer each time, and would come too late for a retention that is lowered.

**Test.** `TestACopyIsSetAsideIfItsHistoryExpiresBeforeASnapshotHasIt`.
