# A feed that resumed within a commit on an upgraded worker missed events

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model), before the release.

**How it showed.** A consumer was cut off inside a commit by the stop of its 0.4.0 worker, and resumed on a new one. Of 30,000 deletes 974 never came, and as many updates came twice.

**Cause.** Clients skip the events that they have had by their count. [A fix](feed-updates-across-keys.md) changed the order and number of events for keys other than rowids.

**Fix.** Released clients compare the commit's time when they resume. In a tenant with such a key, we now send one that is a microsecond later than 0.4.0's. So a client that changes between the two releases within a commit gets `START_AFRESH`, in either direction. Waiting for the level would only have moved the bug to `upgrade finish`.

**Cost.** Such a consumer reads a snapshot, even if that commit's events were the same. Any later change of a commit's events must change its time again.

**Test.** `TestACommitWhoseEventsTheLastReleaseOrdersOtherwiseHasAnotherTime`.
