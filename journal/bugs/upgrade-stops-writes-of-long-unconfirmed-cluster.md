# The roll from 0.6.0 stopped the writes of a cluster that nobody had confirmed

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model), before the release.

**How it showed.** Under 0.6.0 all workers came back on empty disks. Tenants went on taking writes, so nobody ran `migrate confirm`. After the roll, they refused them.

**Cause.** [A fix](lost-migration-converts-new-writes.md) stopped writes for any unconfirmed record, even one that 0.6.0 had left so.

**Fix.** This release notes in the record that it has stopped writes, and a doubt without that note has 0.6.0's effect. The note names the last confirmation, so that one by 0.6.0 ends it too.

That alone would have left two other cases. 0.6.0 looked for lost marks, and for a loss that a store had accepted, only once a migration was due. The new workers look at once, and would find those during the roll. So what a worker finds stops writes only from level 5. An operator's restore or `accept-loss` always does. The cost is that on an old copy from level 4, writes go on until `accept-loss --all`, as they did in 0.6.0.

**Test.** `TestADoubtThatMayBeFromBeforeTheUpgradeHaltsNoWrite` in `cluster`, and `TestADoubtOfRelease060StopsOnlyTheTenantsThatAreDueAStep` in `migrate`.
