# A heavy request waits for a core or for memory far beyond 10 s

Status: fixed
Area: overload
Severity: outage

**Found** by a reviewer (a model), as a contradiction. The guarantees leave only the time that SQL runs out of the 10 s. The API's reference also left out waits for a core or for memory, which could last minutes.

**How it showed** Sixty tenants on one core each sent a report that runs for 0.4 s. The last was answered after 27 s.

**Cause** [The queue for cores](../../docs/internals/admission.md#cores) was bounded by its length, and not by time. A statement could wait two minutes for memory, and a large body one.

**Fix** All three waits come out of the request's 9 s, and end with 429. A statement may also wait for as long as it has run. Without that, a report of 20 s would be refused for sharing its core with one other.

Refusing every late statement would be worse than the bug. Twelve reports of 10 s on two cores would each be refused half-way, and sent again, for ever. So one late statement for each core is spared, and goes first whenever it is late again.
That is half of a core each, which leaves the other half to short statements. The expected failure's slowest answer then took 11 s, with three workers on its one core.

**Cost** Work that is refused is lost, and so is its transaction. A hundred reports of 0.6 s, on two crowded cores, all ended in 46 s before. Sent again at once after each 429, they took 108 s, with 618 refusals.
`paddock bench month-end` sends nothing again, and wants every report, sort and index to finish. It now misses those targets wherever the work takes over about 10 s in all. We left them as they are.

**What is left** The wait for as long as it has run [was removed later](long-statement-waits-past-the-bound.md). An answer of over 256 KiB may still wait up to a minute for memory on its way to the spool, since its request has run by then. Nobody has seen that.
If a writer changes under a statement that has begun, the request gets back its waits for a core along with the time that it ran.

**Tests** `TestAWaitForACoreEndsAtTheDeadline`, `TestAWaitForMemoryEndsAtTheDeadline`, `TestABodysWaitForMemoryComesOutOfItsPatience`, `TestTooManyReportsEndOrAreRefusedInTime` and `TestSparedReportsLeaveRoomForShortOnes`.
