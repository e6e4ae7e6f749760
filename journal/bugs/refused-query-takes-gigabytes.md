# Refusing three oversized queries took a worker of 512 MB to 1.2 GB

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), with eight million arguments in each call of `/v1/query`.

**Cause** The body was decoded before any limit was checked, outside every pool. That takes over 20 times its size.

**Fix** Any administrative body of over 64 KiB travels to the spool, where its values are counted. One with over 524,288 gets 413. The rest claim what decoding takes before they are read, from a pool of their own.
A query's size is checked before its SQL is split or its arguments are encoded. The tester's worker now peaks at 154 MB. It costs that such calls need the disk, and may wait 9 s for each other and then get 429.
What a call keeps once it has been decoded, such as the names of the 16 queries that run, is still in no pool.

**Test** `TestDecodingTakesNoMoreThanItsClaim`.
