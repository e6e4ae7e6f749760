# A writer whose uploads are far too slow never steps aside while its tenant's writes are large

Status: fixed
Area: replication
Severity: outage

Found by an independent tester (a model), trying the [fix for a worker's own uploads](own-upload-maroons-worker.md). It brings back half of [an earlier bug](marooning-has-gaps.md).

**Promise** A worker that alone lacks storage gives up its tenants, and under one fault every tenant is served again in 10 s. That fix gives its cost as "the first large write may now get 503".

**Steps**

1. Start three workers and three stores. Limit what a tenant's writer sends to the stores to 500 kbit/s.
2. Insert 20 MB in one statement, and send it again whenever it gets 503.

Every try gets 503 after 9 s, for the 40 to 73 s that it was watched. The writer keeps the tenant, and the status says "All is well". Five runs of five.
Smaller writes are a race: at 1 Mbit/s, one of 3 MB got 503 twice, and was served after 24 s.

**Control** With 1.5 MB the writer is marooned, and another serves the write. Before that fix, so it is with 20 MB: the first try gets 200 after 8 s.

**Cause** By the code (`internal/storage/maroon`). A file of 16 MiB is allowed 48 s before the link is tried, but its request gives it up after 9 s. The next try starts the allowance afresh, since `backlog.need` was 0 in between.
A failed upload should ask about uploads, but `suspect` drops its question if one is waiting. One nearly always is: that of the upload's own timer or, with two files, that of the first to fail. Both are only about reads.

**A right result** A question about uploads is never dropped for one about reads, or the time of uploads that failed counts against the next.

**The fix** Questions about uploads wait apart from those about reads. The tester's write is now served by another worker. `TestAFailedUploadIsLookedIntoThoughAQuestionAboutReadsWaits` shows it.

**What is not changed** The first such write still gets 503 after 9 s, and the worker steps aside some seconds later: storage doesn't say how far an upload has got.
