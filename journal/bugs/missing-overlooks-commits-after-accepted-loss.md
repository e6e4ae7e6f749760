# `backup missing` said that everything was restored, though the old cluster had other commits

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). The old cluster took three rows after an accepted loss, and was still below the restored txid.

**Cause** The command compared txids, which are used again after a loss.

**Fix** It asks whether one history continues the other, as a run does, and otherwise lists the tenant as `diverged`, with no cursor.

**Test** `TestTheOldClusterListsWhatWasLeftOutOrHasDiverged`.
