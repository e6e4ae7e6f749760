# A tenant's rotation left its forks and its old backups under the earlier master key

Status: fixed
Area: operations
Severity: loss

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** After `tenant key set`, the manual said that old backups no longer need the earlier master key. But a tenant that had been undeleted has a second key, which its earlier backups need,
and each fork has one too. No command could wrap a deleted tenant's again. Destroying the master key lost them.

**Cause.** The command changed only the key of the tenant that has the name.

**The fix.** It first moves every key of that name and of its forks that has the same master key.

**The test** is `TestATenantsRotationCoversItsForksAndItsEarlierBackups`, which failed before.
