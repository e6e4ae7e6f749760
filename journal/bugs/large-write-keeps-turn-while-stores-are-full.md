# With full stores, one large write starves its tenant's small ones

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model). A write of 3 MB kept the write turn for 9 s, again on each retry, and its error said nothing of a full disk.

**Cause.** A full store's refusal of a file counted as no answer, so each upload was tried again for 30 s, under whatever its job had locked.

**Fix.** From level 5, an upload ends at once with `storage.ErrFull` when two stores refuse it for want of room. A revocation then publishes its head with no checkpoint, as it does for a damaged tenant.
`TestAnUploadToFullStoresEndsWithThatReason` shows the refusal.
