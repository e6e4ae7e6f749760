# After a slow start, a worker gives up the first tenants that it opens

Status: fixed
Area: cluster
Severity: minor

A developer (a model) found it by looping the tests of tenants on busy cores. In three runs, some test's first statement got "this worker no longer writes the tenant". It was not seen on real processes, where the router would send the request again.

**Cause** The protocol's clock moves only at a tick, and the first came 25 ms after the worker had learnt of the fleet. Until then the clock read 0, which is the start of the process.
A takeover in that gap set its deadline at 5 s. If the start had taken longer than that, the first tick ended it. Dozens of test fleets that fill their logs on one disk take so long, and so may a worker that replays a long log.

**Wrong guesses** That starved workers took each other for down, and then that the log's first segment came late. Timing the failures ended both: they came after as little as 20 ms.

**Fix** The first tick comes with the first news of the fleet. It costs nothing. `TestTheFirstOpeningAfterASlowStartHasAllItsTime` shows it.
