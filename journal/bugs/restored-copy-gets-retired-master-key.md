# `backup restore` put a copy under a retired master key

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it in release 0.6.0.

**Symptom.** Between a group's rotation and the next backup, a tenant was restored into a plain group. The copy got the earlier master key as its own, and the status didn't say so.

**Cause.** The command asked the cluster for the present master key, but took it only if it was the tenant's own. The rotation's list of such tenants was already final.

**The fix.** It takes the present master key in either case. If the cluster can't say, a master key that [the count](../earlier-master-keys.md) has released is refused, and any other is counted.

**The test** is `TestACopyFromABackupThatIsBehindARotationGetsThePresentMasterKey`.
