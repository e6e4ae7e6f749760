# A full store never takes the deletions that it missed

Status: fixed
Area: storage
Severity: leak

**Found** by an independent tester (a model). One store was full, and stood still for some seconds while a tenant was purged. It still had that tenant's rows 70 s later, and stayed full. Release 0.5.0 recovered in 5 s.

**Cause.** A pass over a span of a peer's log repeats that span until it has every file. A full store never got to the later entries, which had the deletions that would have made room.

**Fix.** Between two tries, a pass takes what the peer has logged since, once for each entry. That moves no cursor, so K3 and its model stand as they were.
Lengthening the span instead would have made each try slower than the last. The peers still can't trim their logs until the pass ends, up to their usual bound.
`TestAStoreThatCanTakeNoFileStillTakesTheDeletionsThatItHasMissed` shows it.
