# `backup restore` from before a bad migration runs that migration again

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model). It needs no fault.

**Promise** A restore to before a migration holds the tenant until it is released. The changelog says that "`backup restore` holds content that was held, or is from before a migration".
The manual says "from a point before a migration", which could be read as only `--at-txid` and `--at-time`. Nothing warns that a whole snapshot is treated otherwise.

**Steps**

1. Give a tenant three rows, and run a backup.
2. Add a migration that deletes them.
3. Run `paddock backup restore PLACE acme --as rescued`, and count its rows.

The command says "Created rescued", and the first read gives 0 rows, since it ran the migration. Two runs of two. The backup itself is unharmed.

**Control** With `--at-txid` of that same snapshot's last commit, the command says that the tenant is held, and it has its three rows.

**Cause** `Reader.read` (internal/backup/reader.go) sets `Held` only if a point was given, or the tenant was held at the snapshot. It can't know of migrations that were added after the snapshot, and `backupRestore` doesn't compare the cluster's with the snapshot's.

**A right result** The tenant is held if the cluster has a migration that the snapshot's plan lacks, or had paused. One that was only cold and behind at the snapshot may still go on.

**Fix** `backup restore` asks for a hold whenever the content lacks a migration. Comparing the two plans would have been wrong too: a tenant that was cold at the snapshot, and was spoilt when it woke, would be spoilt again.
With `--has` the operator has spoken, and a whole snapshot goes on as in 0.2.0.

**Cost** A tenant that was merely behind at the snapshot needs `migrate release`, as the command says.

**Test** `TestASnapshotFromBeforeAMigrationIsRestoredAsItWas`.
