# A restore can't be given new keys or another path once the workers have lost the place

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** When the workers can't read the start of the backup's index, as after lent keys have expired, a new run fails with `UNAVAILABLE`. The manual says that such a run renews the keys. Tenants that aren't copied yet then stay away for good.

**Cause** Each run first asked whether the cluster had ever had a tenant. That is a listing, and during a restore a listing reads the place, with the old keys.

**Fix** The question is asked only while no restore has begun. `TestLentKeysAreWrittenNowhereAndCanBeRenewed` and `TestARestoreFinishesWithoutADamagedPartOfTheIndex` show it.
