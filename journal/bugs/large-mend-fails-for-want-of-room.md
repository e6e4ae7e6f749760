# A large mend failed for want of room, and began again

Status: fixed
Area: sql
Severity: minor

**Found by** an independent tester (a model), before the release.

**How it showed.** On small workers, the rebuild of a large FTS5 table ended with a warning. The next request began the whole check again.

**Cause.** A [mend](../dialects.md) took several commits only if one was too large, and not if the worker had no room for it just then.

**Fix.** It does in both cases.

**Test.** `TestARebuildThatFindsNoRoomGoesOnInPieces`.
