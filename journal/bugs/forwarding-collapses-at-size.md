# Forwarding through any worker collapses at 1,000 workers

Status: fixed
Area: cluster
Severity: outage

Developers (models) saw it twice on [a real fleet](../fleet.md): at 60,000 commits a second from a cold start, all answers stopped within 20 s. Three suspected causes were fixed,
but it was never run again at that size. 240 workers didn't show it.

It was run again with 96 workers, which is as many as four cores of one machine carry: 1,500 commits a second through any worker, from a cold mesh, for a minute. The cores were full, and the p99 was 9.3 s, with retries.
But answers never stopped, none failed, and the books were right. That says little about 1,000.

[The fleet that never recovered on full links](../overload.md#copies-are-load-too) was run again at its own size: 40 workers in four domains, 20 Mbit/s out of each, 4,000 open tenants, one worker killed, and no client.
It was redundant within 10 s, after 356 takeovers. At 1 Mbit/s for every four workers, with four killed, it was not: the stores seemed down, and 61,000 takeovers were begun in 80 s. The idle cluster sends nearly that much, so it may be more than such links can carry. Its recovery afterwards was not watched.

[An imitation of that size](../fleet-size.md#the-mesh), in which 96 workers each made about as many handshakes, recovered by itself. A harsher one found that starved nodes replaced sound connections, which is mended. That entry has the commands for a run with 1,000.

[A run with 1,000 workers](../grown-fleet.md#a-thousand-workers) at 15,000 commits a second then recovered by itself. But it took 70 s, with waits of up to 45 s, and hot tenants' requests were refused.

One machine with 480 workers then showed the same, with waits of up to 9 s. [Go-betweens](../go-betweens.md) now spare most of those handshakes, and there the longest wait fell to under 2 s.

The run with 1,000 workers was then made once more. No request failed, the p99 was 211 ms, and the longest wait 2.0 s. The 60,000 commits a second of the first sighting weren't tried, since those machines had too few cores.

No test has that many workers. `TestAThousandWorkersReachEachOtherOverFewConnections` and `TestOnlySteadyTrafficConnectsTwoWorkersOfALargeFleet` cover the fix.
