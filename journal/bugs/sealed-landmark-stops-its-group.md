# A landmark in a sealed slot held up every tenant of its group

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model), by reading.

**How it showed** While slots moved out of a later group, the newest landmark could lie in the sealed batch. No tenant of that group could then open, sleep or fail over until the seal ended.

**Cause** A store looked for a call's landmark with a call of its own, which the seal refused. No newer landmark could be left, since every publish failed in that way.

**Fix** The store looks in its table, which has the head until the slot has gone. `TestALandmarkInASealedSlotHoldsUpNoOtherTenant` shows it.
