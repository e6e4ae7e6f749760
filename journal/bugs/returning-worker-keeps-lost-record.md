# A worker that was off while storage went back kept the lost cluster record

Status: fixed
Area: cluster
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** The operator went on with an old copy of storage while one idle worker was off, and so kept its mark. When it started, it ran a migration of the lost history in place of a new one, and took a revoked token.

**Cause.** A worker raises its mark only after it has changed a head, so this one's was no later than the copy. Its cached record was later, and it took any earlier version in storage for old news.

**Fix.** The cached record is a landmark too. Storage that has an earlier version is an old copy, so the worker serves nothing until its mark is deleted, which drops the cache.
If storage has come to the same number meanwhile, the first read replaces the cached content. We didn't call a difference there an old copy, since the last release may have cached the record without fields that it doesn't know.

**Test.** `TestAWorkerWithAnOldMarkKeepsNoRecordOfALostHistory`.

**Our first fix stopped the whole cluster,** as a second independent tester (a model) showed. Workers pass on a landmark that storage lacks, so all came to refuse the copy that the operator had accepted. This one is no longer passed on.
