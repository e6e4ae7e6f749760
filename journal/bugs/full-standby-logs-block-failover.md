# A writer's standbys don't take over once their logs are full

Status: fixed
Area: replication
Severity: outage

The simulation found it, with seed 12287, and developers (models) read the trace. The writer is cut off from storage, so it can't checkpoint, and its records fill its own log
and both standbys'. Writes then get 429, "the log's backlog is full", and its tenants stay with it for as long as the cut lasts. The simulated logs hold 8 kB. A real one holds
at least 128 MiB, so it takes an earlier backlog, and it hasn't been shown on real nodes.

**Cause.** A worker with a full log said "unable" in its heartbeats, so that no writer would pick it. Each standby therefore took the other for down, reckoned that T2 couldn't finish, and left the tenant alone. But a full worker still answers a fence.

**Fix.** A heartbeat now says "full" apart from "unable". Such a worker is still no standby for a new lease, and counts as able to answer a takeover. A writer that is only full itself is left alone by full standbys, since then it is storage that has failed.
The new writer may find no standby, and need a checkpoint before its first head. So a full worker gives a rival's claim 5 s instead of one. With one, the two standbys took the tenant from each other in the test.
No rule of safety changed, and so the model didn't.

**Cost.** One byte in the heartbeats of a full worker. If a writer dies between a claim and its head while its standbys are full, the failover takes up to 5 s longer.

**Tests.** `TestStandbysWhoseLogsAreBothFullReplaceAFailedWriter` in `worker/replication/protocol`, and seed 12287 in `TestSeedsThatOnceFailed`. [Another fix](other-groups-outage-refuses-writes.md) gave that seed a different run, which passes anyway.
So the seed was also run on the code before that one: it fails there, and passes with this change alone. `TestRunsThatOnceFailed` keeps its weather and fault, but passes without the fix too, in 800 timings.
