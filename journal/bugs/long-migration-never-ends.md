# A migration that outlasted the idle time never ended

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** A cold tenant was due a migration of 20 s, with `--idle-after 4s`. Every request got 503 while the lease number climbed, and the status said that all was well.

**Cause.** A tenant counted as idle by the arrival time of its last SQL. Neither a migration nor the requests that waited for it counted. So it was put to sleep,
which evicted the migration, and the next request began it again.

**Fix.** One counter, `working`, covers openings, migrations and every operation other than SQL. A tenant is idle only while it is zero. The balancer leaves such tenants too:
it takes the quietest first, and a migrating tenant makes no commits. A drain or a slow worker's eviction still moves one, and its migration begins again there.

**Tests.** `TestAMigrationOutlastsTheIdleTime`, `TestTheBalancerLeavesAMigratingTenant`.
