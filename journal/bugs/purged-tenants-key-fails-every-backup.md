# A backup that fails for a purged tenant's key doesn't say how to be rid of it

Status: fixed
Area: backups
Severity: minor

**Found** by an independent tester (a model). One tenant was encrypted as a trial and purged. Each run without `--keys` then failed, and named a tenant that was gone.

**Cause.** A purge leaves the wrapped key, since backups may need it, and a run fails while the cluster has a key that no place keeps.

**Fix.** The error says that the key stays until a shred. The run still fails, since an earlier snapshot may need that key.

**Test.** `TestNoRunSucceedsWithoutAPlaceForTheClustersKeys`.
