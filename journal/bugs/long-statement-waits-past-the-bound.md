# A long statement can still wait for over 10 s

Status: fixed
Area: overload
Severity: outage

This is what [the fix of heavy requests' waits](heavy-request-waits-past-the-bound.md) left, as its developer (a model) noted. The guarantee of an answer in 10 s leaves out only the time that SQL runs.

**How it showed** Six tenants each sent a report of about 12 s to a worker with two cores, and sent it again after a 429. Answers took up to 33 s, and refusals up to 27 s.

**Cause** A statement could wait for a core for 9 s, plus as long as it had run. That gave each spared statement half of a core, so that some reports always ended, and short ones still had room.

**Fix** The cores are split the same way, but by number: half as many statements are spared, and each keeps a whole core. So none needs more than its 9 s of waiting.
The same reports were then answered within 20.5 s, or refused within 15.2 s, which includes the time that they had run. We had thought that a strict bound must either starve short queries, or let no report end.

A lone core can't be split so. There the spared statement takes turns with queries in their first 110 ms, and their time is still added to its wait.

**Cost** Reports are refused sooner, and more often: 12 times in that run, against 4. All six had ended after 60 s, against 54 s. A query of 20 ms beside them took up to 2.0 s, against 0.6 s. Each figure is from one run.
On a lone core, a query of over 110 ms waits for the spared one, and may get 429.

**Tests** `TestTooManyReportsEndOrAreRefusedInTime` and `TestSparedReportsLeaveRoomForShortOnes` now allow no wait beyond the 9 s. `TestOnALoneCoreASparedReportGivesWayOnlyToShortQueries` is new.
