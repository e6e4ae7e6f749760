# One damaged key kept a cluster's restore from ever finishing

Status: fixed
Area: backups
Severity: outage

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** The keys' backup has a damaged object, even of a tenant that left long ago. `restore-cluster` says to give it up with `--without`, which refuses that name. Giving up its tenant doesn't help.
Until a restore finishes, no key is rotated and no tenant shredded.

**Cause.** Keys were copied with no regard to what the operator had given up.

**The fix.** `--without` takes a key's name, and a tenant's covers its keys. A key that can be read is restored all the same.

**The test** is `TestARestoreCanGiveUpDamagedKeys`, which failed before.
