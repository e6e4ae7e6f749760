# With storage down, a moment of slow disk gets a cached read refused

Status: fixed
Area: storage
Severity: minor

An independent tester (a model) found it while reviewing [the fix for very slow disks](slow-disk-resend-passes-bound.md), which caused it. The stores were paused, and the writer's disk took 250 ms for each read, for 0.6 s. A resend whose receipt was cached got 503 after 9 s, where 0.4.0 answers in 0.8 s.

**Cause** Two slow chunks send a read to storage, whatever state that is in, and the read never returns to the cache.

**Fix** A read that passes the cache by gives storage 2 s. If that fails, the read goes back to the disk, and for 10 s no other leaves it. The tester's resend then got 200 after 2.5 s.

**Test** `TestAReadThatPassedTheCacheByReturnsToItIfStorageHangs`.
