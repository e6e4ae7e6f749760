# A migration that changed no page ran for ever

Status: fixed
Area: migrations
Severity: outage

**Found** by an independent tester (a model), who was trying to break [the count of migrations](../levels.md). No release had it. The tenant had listed it by hand, and then answered only 503.

**Cause** The count commits with the step's pages, and with none there was no commit.

**Fix** Such a step is counted by a record of its own, within the same write turn. Doing so afterwards would let a write come between the step and its count.

**Test** `TestAStepThatChangesNoPageIsCounted`.
