# A cluster that is restored between a rollback and its amendment keeps the bad rows in some tenants

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), as a second path of [an earlier bug](earlier-copy-predates-amended-plan.md).

**How it shows.** A backup lacks some tenants' rollback, since a part was down or a run missed them. The cluster is lost before the amendment, and restored. If the operator then goes on with `amend`, those tenants keep the bad rows, and count the migration. `migrate status` does show them as applied beforehand.

**Cause.** A restore goes by the time of an amendment, and a rollback leaves no time in the plan.

**Fix.** The rollback is noted in the plan, and each tenant says [which version it took](../versions.md). So the amendment holds those tenants, whenever it comes. The restore's own comparison of times is gone.

**Cost.** That comparison also worked below level 3, and for a rollback by hand. A restore of the cluster no longer holds anybody for those.

**Test.** `TestARestoreHoldsTheCopiesThatAreOlderThanAnAmendment`, and `TestAnAmendmentHoldsTheCopiesThatARestoredClusterDidNotRollBack`.
