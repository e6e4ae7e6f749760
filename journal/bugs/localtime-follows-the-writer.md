# A tenant's local time changes when it moves

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model), who gave two workers different time zones.

`date(at, 'localtime')` of one row was 2027-01-01, and after a move it was 2026-12-31. A column with `DEFAULT (datetime('now', 'localtime'))` stored times in the wrong order. The modifier `'utc'` had the same fault.

**Cause** SQLite's `localtime_r` went by the zone of the writer's process.

**Fix** From level 4, local time is UTC. A transaction keeps the zone with which it began. A cluster whose hosts all have one other zone sees a change at `upgrade finish`, so [an advisory](../../docs/advisories.md#local-time) finds the schemas that it concerns.
A zone for each cluster or tenant would keep those answers, but its rules would come from each host's own `tzdata`, and differ again.

**Of the same kind** We read all that the generated SQLite and its two extensions take from Go. `'now'` came from the writer's own clock, and now comes from [the one that machines agree on](../clocks.md). Only the SQL of an imported dump still reads its worker's.
The math functions are [exact](../math.md), and the translator rounds each product, so no processor can fuse it with a sum.

**Tests** `TestLocalTimeIsUTCOnAnyHostOnceTheLevelAllows` and `TestNowIsTheTimeThatMachinesAgreeOn`.
