# A shred missed the keys that storage had lost

Status: fixed
Area: backups
Severity: leak

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** Storage goes back to before a tenant got its key, and the tenant is converted again or restored from a backup, with a new key. A later shred says that the erasure is complete,
but the backups from before the loss can still be read.

**Cause.** The keys' place erased a key only for that key's own tombstone, and the cluster makes none for a key that it lacks.

**The fix.** Before it copies a tombstone, the backup also shreds each key of that name which is older than the tombstone, and which the cluster says that it lacks.

**The test** is `TestAShredReachesTheNamesKeysThatOnlyTheirBackupHas`, which failed before.
