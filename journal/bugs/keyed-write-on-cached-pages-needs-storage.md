# With storage down, an open tenant whose pages are cached can't commit with a key

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model). A tenant woke on a new worker and read all its pages. Once storage was down, each write with a key got 503, and so did all through the proxy.

**Cause.** A keyed write first searches the stored receipts. Their fingerprints were read only at a tenure's first such write.

**Fix.** A tenant reads them in the background a second after it has opened, and again every 5 s while that fails. That costs a tenant that only reads one read for each volume of receipts, and the memory comes from the pool that bounds all fingerprints.
If storage fails before they have come, they are missing as an uncached page is. `TestATenantThatHasOnlyReadCommitsAKeyedWriteWithoutStorage` shows the fix.
