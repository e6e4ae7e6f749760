# A read of a temporary file that hangs is never noticed

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it, on real processes. It breaks these promises: a worker whose disk takes 5 s over a read fails `/readyz` and gives up its tenants, and every request is answered within 10 s.

**How it showed.** One temporary file was dropped from the kernel's cache, and its reads were held, as over a bad sector. A statement that read a temporary table kept the write turn, and the tenant's other writes got 429 for the 65 s watched.
When the files were four spooled answers, other tenants' large bodies got no answer from that worker. `/readyz` stayed 200, and the status said "All is well". Each showed in 2 runs of 2.

**Cause.** Those reads were [given up once the disk was found to hang](hung-disk-holds-large-requests.md), but weren't [watched](hung-reads-keep-tenants-down.md) themselves. So only another call could show the hang.

**Fix.** `Disk.AwaitRead` does both, for temporary files, the disk cache and the spill file. The tenant's next write then got 200 after 5 s. A large body got 503 from that worker after 6 s, as with any hung disk, and 200 from another.
The tester's script asked for 200 from the sick worker, which is not promised. We ran a copy that asks for a refusal in time, a failed `/readyz` and 200 elsewhere.

**A second verdict.** Another independent tester (a model) agrees that the first script rejects a right fix. The hang lasts, so the worker stays failed, and [the guarantees](../../docs/internals/promises.md) let a client's own failed worker refuse it.
With the fix, that script still fails, on 503s that begin after 6 s. The copy passes, and still fails on the commit before the fix, with no answer for 67 s. Each ran once.
Neither script checks what becomes of the four spooled answers.

**What is not changed.** Writes to those files aren't watched, since a sound disk may take long over a large one. Only the probe, the log or a read shows that they hang. [Writes of pages](hung-page-write-goes-unnoticed.md) are watched.

**Cost.** Two atomic additions for each read that the kernel hasn't cached.

**Test.** `TestAReadOfATemporaryFileThatAloneHangsIsNoticed` in `fsutil`.
