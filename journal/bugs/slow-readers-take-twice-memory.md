# Slow readers took a worker of 512 MB to 940 MB

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), with 2,000 clients that each fetched 700 KB through `/v2/pipeline`.

**Cause** Each connection on the loop copied over 400 KB of its answer out of the pool or the spool, and nothing counted those copies.

**Fix** Such a connection is crowded at 4 KiB, and copies 16 KiB at a time. That is about what a worker allows for a connection. Sixteen answers at a time use parts of 256 KiB, which is quicker.
The worker now peaks at 251 MB. Beyond those sixteen, a large answer takes four times as many turns of the loop as it did. The Go client's shared connections, which are few, still queue 256 KiB each.

**Test** `TestAConnectionOnTheLoopCopiesLittleOfAnUnreadAnswer`.
