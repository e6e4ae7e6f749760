# The status advises repeating a drain that can never end

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model). The first group was drained, and then put back to a copy from before that. The status and the manual said to drain it again, and that nothing would be lost.
No slot ever moved, and the tenants answered with the copy's rows.

**Cause.** M5 gives slots back to a group only if their former group no longer serves them. The first group's copy does, so the advice was true only of slots that had moved between later groups.

**Fix.** The status now tells the two cases apart. If slots have left or joined the first group since its copy, it says that their tenants lack later commits, and names the steps that work: copies of all groups from one moment, or a backup.
The manual says the same. `TestOnlyAChangeAmongLaterGroupsIsSaidToBeWorthRepeating` shows it.

**The repeated drain still doesn't end.** The first group may have taken commits for those slots under lease numbers that the later group has used too. So each group has commits that the other lacks, and nothing shows which tenants do.
Ending the move would silently discard one side's. That needs an operator's choice, for which there is no command.
