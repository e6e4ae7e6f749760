# `backup restore` from before a paused migration isn't held, and takes it at `resume`

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model), who was trying to break [the fix of old snapshots](old-snapshot-is-not-held.md). It needs no fault.

**Promise** A restore to before a migration holds the tenant until it is released. The manual says of `backup restore`: "Content that lacks one of the cluster's migrations is held".

**Steps**

1. Give a tenant three rows, and run a backup.
2. Add a migration that deletes them, and pause it, as `migrate roll-back` does too.
3. Run `paddock backup restore PLACE acme --as rescued`. It says only "Created rescued".
4. Resume the migration, for the tenants that it suits.

The restored tenant has 0 rows. Three runs of three, and likewise with `--at-txid`. The backup itself is unharmed.

**Control** Without the pause, the command says that the tenant is held, and it keeps its rows. So does a fork from before the migration, even during the pause.

**Cause** `Plan.Restored` (internal/worker/tenant/migrate/progress.go) holds only for the steps of `Released`, which stops at a paused one. `Rewound` also goes by what the source has taken, which an import doesn't know.

**A right result** The tenant is held if it lacks any of the plan's steps.

**Fix** So it is. The cost is a release for a tenant that is restored while a migration that nobody has taken yet is paused, so the test of released data now expects that hold.

**Test** `TestASnapshotFromBeforeAMigrationIsRestoredAsItWas`.

**Checked** by an independent tester (a model), who wrote none of it. The changed expectation is as exact as the old one, and the tenant must still take all five steps after its release.
