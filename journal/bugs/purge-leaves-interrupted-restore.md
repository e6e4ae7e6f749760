# A purge leaves the files that an interrupted `restore-cluster` stored under the name

Status: fixed
Area: tenants
Severity: leak

Found by an independent tester (a model), by reading. It showed on stores and in a bucket, in 3 runs of 3.

**Promise** `--purge` erases the name's tenants "and what an unfinished creation stored", from storage within a minute (docs/tenants/data.md).

**Steps**

1. Let `restore-cluster` stop among a tenant's files. One damaged or missing file in the backup does that.
2. Bring that tenant back with `backup restore`, and later purge it.

The purge succeeds. After 75 s the tenant's rows are still on all three stores, and nothing is due to remove them.

**Control** Without the first step, the rows go within the minute.

**Cause** `WriteStored` (internal/worker/front/admin/rebuild.go) stores files under the old cluster's lease numbers, with no head and no claim. A new tenant of the name starts at lease 1,
and `deleted.Sweep` and `deleted.Erase` take only files of leases below its tombstone's. By the code, a name that never gets a head keeps them all, and a purge of it gets 404.

**A right result** Before a name's first file, the restore claims a lease above all that its files name, and leaves a tombstone, as an import does.

**Fix** [The reservation](rerun-restores-tenant-without-files.md) is that tombstone. A creation of the name sweeps the files beneath it, and a purge calls the janitor to them, though it answers 404.

**Test** `TestARestoreFinishesWithoutANameAndLeavesNoFilesOfIt`, which fails if a purge passes a reservation by. The finder's case now sees the row erased.
