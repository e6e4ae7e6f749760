# A `restore-cluster` that can't restore one name never finishes, and the status never clears

Status: fixed
Area: backups
Severity: outage

Found by an independent tester (a model). Nothing is lost, and the other tenants are served.

**Promise** An interrupted run can be repeated, and "a tenant whose files are damaged is named, and the others are restored" (docs/operating/backups.md). The manual says to wait for *All is well* before stopping a node.

**Steps**

1. Interrupt a `restore-cluster`, and bring one urgent tenant back with `backup restore`.
2. Run it again. It fails: "mend these and run it again: another tenant named acme was created during the restore".
3. Purge that tenant, and run it again. It fails with the same words, also over a minute later.

From then on the status says "A restore from a backup has not finished", and `status --wait` fails. A damaged file in the backup, with no other copy, leads there too. It showed in 3 runs of 3.

**Control** If the urgent tenant gets another name, with `--as`, the second run finishes.

**Cause** `Restore` (internal/backup/restore.go) calls `restores/finish` only if no name had a problem, and no command calls it otherwise. `PublishStored` refuses any name whose tombstone has a tenant's id, which even a purge keeps.

**A right result** The operator can finish a restore without the names that it lists.

**Fix** `--without NAME` gives a name up, and the error says so. The name itself can't be filled: the records of its deleted tenants claim ranges of leases, which the snapshot's files would fall into.

The finder's case expected the run after the purge to succeed by itself. We chose against that: an application that creates a missing tenant would then cost its books, under an exit code of 0. With `--without acme` in its last run, the case passes.

**Test** `TestARestoreFinishesWithoutANameAndLeavesNoFilesOfIt`, which fails if `--without` is ignored.

**Checked** by an independent checker (a model). The case did reject a right fix. On real processes the run with `--without acme` finishes and names what it left out, the status clears, and `backup restore` brings that tenant back.
