# A large commit was dated before its upload, so a fork or restore to an earlier time contained it

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Storage took 2 s for a file. One statement inserted 4 MB while another client kept counting the rows. A fork and a restore
to a time at which that client still found no row both had all 1,000.

**Cause.** `Seal` took the commit's time first, and then uploaded the change. A small change had the same fault, since it may read the old version
of a page from storage. A restore is such a commit too.

**Fix.** `Seal` takes the time as its last step, and writes it into the change's header. Nothing waits for storage between that and the record.
It costs nothing. Commits that were already stored keep their dates.

**Test.** `TestAChangeIsDatedAfterItsLastWaitForStorage` in `worker/pages`.
