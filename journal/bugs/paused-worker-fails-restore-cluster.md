# One paused worker fails `restore-cluster`, which then advises a purge

Status: fixed
Area: backups
Severity: refusal

Found by an independent tester (a model), trying the [fix for a restore without files](rerun-restores-tenant-without-files.md). Nothing is lost, and the next run succeeds.

**Promise** Under one fault a request is delayed, or can be retried. The command resends its calls by itself, as ones whose late copies do no harm (internal/backup/cluster.go).

**Steps** Restore 40 tenants of 30 files each through all three workers, 150 ms away. Once the token is printed, pause one worker for 3 to 5 s.

In 3 runs of 5, the command failed for 2 to 12 names: "another request is creating this name… If it was cut off, purge the name first". There was no other request, and [a purge makes it worse](swept-name-stops-restore-cluster.md).

**Control** Without the pause, 5 runs of 5 succeeded.

**Cause** By the code. Each copy of `ReserveStored` (internal/worker/front/admin/rebuild.go) claims a new lease. The one that the paused worker held runs after its resend, and fences that one's files.

**A right result** A copy gets the same reservation, or the command reserves again.

**Fix** A call that finds a reservation settles it and returns it, and one that loses its claim looks again. A name counts as restored only by the head that settling it gives.

**Test** `TestWhoeverTakesANameFencesItsRestore` reserves twice.

**Since then** [workers restore tenants themselves](../restore-on-demand.md), and that test went with the calls that it used. Its successor is `TestNothingIsLostOrRevivedWhateverHappensDuringARestore`, with `TestARestoreNeverBringsBackATenantThatWasPurgedMeanwhile`.
