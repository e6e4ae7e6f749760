# A tenant that a run had missed was restored from an older state, without a word

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model), with `export`, `restore` and `restore-cluster`.

**Cause** A point was compared with the snapshot's time, and only `check` and `list` read the missed names.

**Fix** Each command warns, and a time after the copy's last commit is refused. A missed tenant with no copy is an error, after `restore-cluster` has restored the rest. A time in each entry was rejected: no two snapshots could then share a part of the index. The snapshot's own time now comes from the cluster's clock.

**Test** `TestATenantThatCantBeReadKeepsItsEarlierBackup`.
