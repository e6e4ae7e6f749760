# A worker that has heard of no other fails requests while it lacks storage

Status: fixed
Area: storage
Severity: outage

The simulation found it, with seed 331. Developers (models) then [changed the simulation](../promises.md#tests-that-were-changed-late) so that every worker learns the fleet at its start,
as it does from a coordinator. Without that, the first worker knows no other home for a cold tenant. Cut off from the stores, it answers 503, though others could serve.

It showed on real nodes too. Start one worker and cut it off from the coordinators, start two more, and cut the first off from the stores. A write to a cold tenant through the first got 503 after 9 s.

**Cause.** Only the coordinators told a worker who else there is, though the later workers knew of it, and had connected to it.

**Fix.** A worker that lacks the coordinators asks each node that has connected to it, and that it doesn't know or takes for down, who that is (`cluster/meet.go`). It takes the answer as it would that node's announcement.
So it has homes to pass requests to, and witnesses for storage. The write above now takes 18 ms. A worker that nobody has ever connected to still knows of nobody.

The simulation doesn't run package `cluster`, so it got a stand-in: a worker that wasn't told of another learns of it within a second of its first heartbeat. 5,000 seeds pass with `-unannounced`.

**Cost.** One more kind of call, made only while the coordinators are out of reach.

**Tests.** `TestAWorkerWithNoCoordinatorLearnsOfThoseThatConnect` in `cluster`, and seed 331 in `TestSeedsThatOnceFailed`, which now runs each seed in both modes.
