# `migrate roll-back` succeeds, and a tenant then commits the migration

Status: fixed
Area: migrations
Severity: wrong

Found by an independent tester (a model). It takes one cut link between two workers, and a command that is given several URLs.

**Promise** `roll-back` restores each tenant that took the migration, and names those that it leaves.

**Steps**

1. Start a cluster, and put a tenant on worker-1. Drop the packets between worker-0 and worker-1.
2. Add a migration that sets a value to 0, and takes about 30 s.
3. Run `paddock migrate roll-back NAME --yes --url WORKER-0,WORKER-2`, and again while it fails with "these workers didn't answer".

It exits 0 with an empty table, and says to amend, resume and release. The tenant then commits the bad migration, and keeps it: it isn't held, and an amendment spares it. Two runs of two.

**Control** Without the cut, the command waits for the migration and restores the tenant. With one URL and short cuts it waited or failed rightly, in four runs.

**Cause** A pause doesn't stop a migration that has begun, so `rollBack` (cmd/paddock/migrate_rollout.go) calls `awaitOpenTenants`. That returns at the first status with `OpenWaiting == 0`, and ignores its `Silent`.
The list that follows refuses silent workers, but ignores its own poll's `OpenWaiting` (`Takers`, internal/worker/tenant/migrate/audience.go). Each call goes to a random URL, so worker-0 ends the wait, and worker-2 lists a tenant that hasn't committed yet.
A load balancer would do the same, and so would any worker that misses one poll and answers the next.

**A right result** The last list comes from a poll in which every worker has answered, and has no tenant waiting.

**Fix** The list now has its own poll's `open_waiting`, and the command lists again until that is 0. It costs nothing.

**Test** `TestARollBackAwaitsAMigrationThatOnePollMissed`.
