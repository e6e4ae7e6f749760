# `backup check --pages` passed a backup whose deleted tenants' tags couldn't be decrypted

Status: fixed
Area: backups
Severity: wrong

An independent tester (a model) found it in release 0.6.0.

**Symptom.** With a master key disabled on trial, the check said that all was sound, though a deleted tenant's tag needed that key.

**Cause.** It unwrapped only live tenants' keys.

**The fix.** It unwraps the deleted tenants' keys too. Tags' images are compared with their checksums, as before, and aren't put together. `tenant key set` now takes a deleted tenant, so such a key can be moved.

**The test** is `TestTheStatusCallsAMasterKeyFreeOnlyOnceDeletedTenantsAndTheBackupHaveLeftIt`.
