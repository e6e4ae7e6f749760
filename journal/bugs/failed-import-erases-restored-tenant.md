# After a failed import of a reserved name, the janitor erases the tenant that `restore-cluster` brings back

Status: fixed
Area: backups
Severity: loss

Found by an independent tester (a model), trying the [fix for a restore without files](rerun-restores-tenant-without-files.md).

**Promise** `restore-cluster` brings back everything in the snapshot (docs/operating/backups.md), and a deleted tenant is kept for the retention (docs/tenants/data.md).

**Steps** Interrupt a restore once it has reserved a name, and before it has stored its files. Let an import of that name fail while it is being stored. Wait a minute, as the command advises, and run it again. Then either:

- That run takes a while over the tenant: 48 s here, on a slow link. It exits 0 and the status is "All is well", but reads get 503, "no such file in storage". Two runs of two.
- It is quick, and the tenant is whole. But once that is deleted, it isn't kept: the undelete gets 404, and the commits since the snapshot are gone. Two runs of two.

**Control** Without the import, the undelete brings the tenant back. A slow run without it restores the tenant whole.

**Cause** By the code. A reservation's tombstone counts as unswept, so the creation calls `deleted.Outlast`. That leaves an ended record for all leases from 1 up to its own, which are those of the backup's files.
The janitor visits it for a day. While the name is reserved again, `deleted.Erase` deletes those files under the reservation's own lease, so nothing fences the restore.
The record's key is also that of the restored tenant, if that was born under lease 1, so `Keep` takes it for the tenant's own.

**A right result** No such record covers a restored tenant's leases, or a name that has one is refused.

**Fix** A restore fills only a name that has no head, or its own reservation. Any other tombstone means that a creation or a purge has been there, so that name is refused for good, and the error points to `backup restore`. The first fix had let a name be filled once the janitor was done with it, and had missed the record that outlasts its visits.

**Cost** Such a tenant comes back only with `backup restore`, so without its history. A new cluster in which an import has failed is refused as a whole.

The finder's case waits for a run that restores the name, so it now stops in its set-up. **Test** `TestWhoeverTakesANameFencesItsRestore` runs the restore until after the janitor's last visit.

**Checked** by an independent checker (a model). The case ruled out a refusal, which its own right result allows. On real processes five runs over a minute refused the name. Brought back with `backup restore`, it was whole after a deletion and an undelete.
A query, a deletion, a purge or a small bad import of a missing name stops no later restore.

**Since then** [workers restore tenants themselves](../restore-on-demand.md), and that test went with the calls that it used. Its successor is `TestNothingIsLostOrRevivedWhateverHappensDuringARestore`, with `TestARestoreNeverBringsBackATenantThatWasPurgedMeanwhile`.
