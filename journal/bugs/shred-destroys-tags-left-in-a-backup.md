# A shred in a restored cluster destroyed kept tags without asking

Status: fixed
Area: backups
Severity: loss

One independent tester (a model) suspected it by reading, and another showed it on the real program. No release had it.

**Symptom.** A deleted tenant had a tag that was kept for ten years, and the cluster was then restored. `tenant shred` of that name succeeded with no `--tags`. It destroyed the key with which the old backup's tag is read, which is the only one once the old keys' place has been deleted, as the manual advises. A legal hold did refuse it.

**Cause.** A restore brings every key, but no deleted tenant. A shred left the question of tags to its purge, which sees only the tenants that the cluster has.

**The fix.** A restored cluster refuses to shred a name that has the key of a tenant which it lacks, unless the operator declares with `--left-behind` that its tags may go.
It can't tell such a key from that of a tenant which it has purged itself, and asks then too. Listing the tags in the cluster record would be exact, but has no bound.

**The test** is `TestAShredInARestoredClusterSparesTagsThatOnlyTheOldBackupHas`, which failed before.
