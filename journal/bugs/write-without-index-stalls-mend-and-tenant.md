# A write without its index held up its tenant during a mend

Status: fixed
Area: sql
Severity: outage

**Found by** an independent tester (a model), before the release.

**How it showed.** After `upgrade finish`, an `UPDATE` of 0.2 s held the write turn until its limit of 30 s, and other writes got 429.

**Cause.** [SQL goes on during a mend](unchecked-index-answers-during-mend.md), and did without every index of a table that had a default such as `0.19`. So a subquery scanned a million rows for each of 2,000.

**Fix.** A plain index stays in use if none of its own columns may read otherwise. And a request whose statements take 30 million steps without an index stops, and waits for the mend.

**Test.** `TestDuringARepairPlainIndexesServeAndALongDetourWaits`.
