# A worker that fails for a moment gets the proxy's whole queue at once

Status: fixed
Area: overload
Severity: minor

An independent tester (a model) found it while writing tests for [the line of requests that leave a failed worker](../failover-tails.md). No release had it.

A request that had queued for a failed worker gave up its place as it joined that line, but still counted as admitted. If the worker answered again before its turn, it was sent there with no place.
One broken connection is enough to mark a worker as failed, and the queue is longest when that worker is overloaded. In the test, a worker with 40 places had 250 requests at once.

Such a request now chooses its way afresh, and queues there like any other. `TestRequestsThatWereLeavingAWorkerThatRecoversStillPassItsThrottle` covers it.
