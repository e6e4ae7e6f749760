# A spared cursor that is read slowly keeps long reports from ending

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), in [the fix that bounds waits for a core](heavy-request-waits-past-the-bound.md). No release had it. On one core, none of five reports of 9 s ended in 90 s, though each was sent again after its 429.

**Cause** A late statement that was spared kept that place until it ended. A cursor ends only when its client has read it, so meanwhile every other late statement was refused.

**Fix** A statement gives up the place when it pauses for its client, for memory or for its rowids. It may then be refused if it is late again.

**Test** `TestASparedTaskThatWaitsForItsClientGivesUpItsPlace`.
