# A shred by a worker of 0.6.0 may not reach the keys' backup that this release makes

Status: open
Area: backups
Severity: leak

- Symptom: The shredded tenant's tag can still be exported from the backup, and the status says that the keys' backup has a key which the cluster has lost
- Trigger: The cluster has ever accepted a loss, a worker of 0.6.0 shreds a tenant with a kept tag, and the next backup is by this release
- Remedy: Shred nothing during the upgrade, and let the backup of 0.6.0 run once after the last shred. Otherwise repeat the shred with `--tags` once all workers are upgraded

**Found** by an independent tester (a model).

**Cause** After a loss, the backup destroys the key of a kept tag only on a waiver, and 0.6.0 leaves none. The same holds for its purges.

**Why it is open** Its shred doesn't say which tags the operator named, so obeying it could destroy one that storage had lost. The backup could still obey it for tenants that were created after the last loss, which hasn't been tried.
