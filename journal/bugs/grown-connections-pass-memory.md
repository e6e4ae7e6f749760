# Many reads of long values took a worker past its memory

Status: fixed
Area: overload
Severity: outage

**Found** by a developer (a model), with a test that floods each route. Hundreds of statements read values of 15 MB, and a worker of 512 MB reached 777 MB.

**Cause** A connection's memory never shrinks, and the pool keeps those of up to 16 MiB. A request claims nothing for what its connection comes with, and the pool stopped counting that when it gave the connection out.
So while requests waited with large connections, the pool had room for ever more of them. The first guess was the encoding of the results, but the peak was the same when all of those were refused.

**Fix** What a connection has beyond 1 MiB counts against the pool until it is back or closed, or an open transaction has claimed it.

**Test** `TestALargeConnectionCountsAgainstThePoolWhileARequestHasIt`.
