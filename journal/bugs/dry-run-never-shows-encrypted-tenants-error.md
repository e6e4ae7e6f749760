# No dry run showed why a migration had failed on an encrypted tenant

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** The status said that `paddock migrate dry-run` shows the error. The dry run printed that same sentence.

**Cause.** A dry run returned a stuck tenant's stored failure, and ran nothing.

**Fix.** If the stored failure is the hidden one, the dry run tries the failed step again, answers with SQLite's error, and keeps nothing. The tenant's writes wait meanwhile, as for any dry run. A folder with no new file still tries nothing, so the manual says to give the file.

**Test.** `TestNoByteOfAnEncryptedTenantReachesADisk`, which also checks that the error reaches neither a disk nor the audit log.
