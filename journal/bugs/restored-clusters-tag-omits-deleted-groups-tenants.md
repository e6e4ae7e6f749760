# A restored cluster tags a deleted group's name at a time before the restore, and the tag lacks its tenants

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model). A group was deleted, the cluster was restored, and the name was used again. A tag at an earlier time was accepted, and a query at it printed no row.

**Cause.** The time from which a group's history is whole was noted only for the groups that existed. Raising the retention had the same gap.

**Fix.** The record also has such a time for all other groups. A cluster that 0.6.0 restored goes by the default group's.

`TestAGroupThatTheRecordDoesNotKnowHasNoHistoryThatOthersLack` shows it.
