# After a failed import of a name, `restore-cluster` can succeed without that tenant's files

Status: fixed
Area: backups
Severity: loss

Found by an independent tester (a model), by reading. The backup keeps the data, but nothing says that the new cluster lacks it.

**Promise** `restore-cluster` brings back "everything in the snapshot", and can be run again (docs/operating/backups.md).

**Steps**

1. Interrupt a `restore-cluster`.
2. Let an import of one of the names that it hasn't reached fail while its file is being stored. The case sends a damaged file of 17 MB.
   By the code, a `backup restore` of an urgent tenant that is cut short does the same.
3. Run `restore-cluster` again. It says that "another tenant named acme was created during the restore", so repeat it until it exits 0.

It then says that all is restored, and the status is "All is well". But reads of the tenant get 503, "no such file in storage", or only its history is gone.
Another run is refused, since the restore has finished. It showed in 5 runs of 5.

**Control** If the first rerun comes 45 s after the import, the tenant is whole.

**Cause** The failed import leaves a tombstone with a sweep time, which the janitor clears about 35 s later. Until then `WriteStored` (internal/worker/front/admin/rebuild.go) drops each file and answers 204,
leaving it to `PublishStored` to refuse the name. If the janitor comes in between, that finds the name unused, and publishes the head without the files that were dropped.

**A right result** `WriteStored` refuses a file unless it stores it, or the name's head is the snapshot's tenant. A sweep between a name's files and its head must fail that name too.

**Fix** A restore first reserves each name, as an import does: it claims a lease above all that the files name, and publishes a tombstone. The files and the head go under that lease, so storage refuses them once anybody else has claimed the name. No file is dropped any more: a name that is restored already is skipped at its reservation.

The first idea was an import's own tombstone, which the janitor sweeps after six hours. That fails: a later run needs the same file names, and stores refuse a name for an hour after its deletion. So the tombstone has a sweep time that never comes.

**Cost** One more call and one more publish for each name. The command must be of the nodes' release. A cluster on which one snapshot's restore has reserved a name refuses another snapshot.

**Test** `TestWhoeverTakesANameFencesItsRestore`. It uses the new call, so the fix was undone in parts: it fails if a file is dropped in silence, if a head is published after a sweep, or if a repeated reservation fences the first. The finder's case no longer shows the bug.

**Since then** [workers restore tenants themselves](../restore-on-demand.md), and that test went with the calls that it used. Its successor is `TestNothingIsLostOrRevivedWhateverHappensDuringARestore`, with `TestARestoreNeverBringsBackATenantThatWasPurgedMeanwhile`.
