# Eight small requests in chunks left the proxy unable to retry large ones

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model), by reading. The proxy keeps a body so that it can send it again, within a budget of memory.
A body of unknown length reserved the largest size, 32 MiB, however small it was. So eight at once took the whole budget, and a failover then gave 504 to any request over 64 KiB.

**Fix** Such a body takes no room up to 64 KiB, like any other, and then doubles its reservation as it comes.

**Test** `TestABodyInChunksTakesOnlyTheRoomThatItNeeds`.
