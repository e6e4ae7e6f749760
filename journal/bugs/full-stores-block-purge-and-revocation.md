# With full stores, a purge and a revocation wait behind a checkpoint

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model). The stores had room for heads, but none for files. The purge of an open tenant got 504 for up to a minute. So did a revocation, and its token still wrote.

**Cause.** A full store's refusal of a file counted as no answer, so each upload was tried again for 30 s, under whatever its job had locked.

**Fix.** From level 5, an upload ends at once with `storage.ErrFull` when two stores refuse it for want of room. A revocation then publishes its head with no checkpoint, as it does for a damaged tenant.
`TestAnUploadToFullStoresEndsWithThatReason` shows the refusal.
