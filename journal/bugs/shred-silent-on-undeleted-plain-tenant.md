# A shred didn't say that backups have an undeleted tenant in the clear

Status: fixed
Area: tenants
Severity: wrong

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** A plain tenant is deleted, its group is encrypted, and it is undeleted. `tenant shred` then gives a time by which the erasure is complete, though earlier backups have its rows in the clear.

**Cause.** Only a conversion in place marked a key as having come after plain copies.

**The fix.** A copy's key has that mark if its source was plain, or has the mark too.

**The test** is `TestAShredSaysThatBackupsHaveAPlainTenantWhichWasBroughtBackEncrypted`, which failed before.
