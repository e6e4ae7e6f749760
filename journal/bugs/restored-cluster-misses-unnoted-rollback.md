# A restored cluster passes a bad migration as amended, if the plan never noted its rollback

Status: open
Area: backups
Severity: wrong

- Symptom: After a restore from a backup, some tenants have the rows of a migration that was undone
- Trigger: It was undone with `tenant restore` after the last backup, and amended after the restore. Or it was amended before `upgrade finish`, and the backup lacked its rollback
- Remedy: Undo it with `paddock migrate roll-back`, or take a whole snapshot afterwards

**Found by** a developer (a model), as what [marks of versions](../versions.md) leave. An independent tester (a model) showed [its sibling](lagging-copy-passes-as-amended-without-mark.md). Release 0.4.0 has it too.

**How it shows.** A migration is undone with `tenant restore`, and the cluster is lost before the backup has that. After `restore-cluster` and the amendment, that tenant has the bad rows, and isn't held.
The same goes for any rollback whose amendment came before `upgrade finish`, and then `backup restore` does it too.

**Cause.** The copy is just like that of a tenant which rightly keeps a first version.

**What is fixed.** Often the backup does show that it may lack something. A run has missed the tenant, or the migration was paused or amended after the tenant's part had stopped. The command of 0.4.0 pauses before it rolls back.
`restore-cluster` now gives such a copy a mark for the migration, in all of its history. The mark does nothing until the migration has other SQL than the tenant took, whether the amendment came before the loss or after it. Then the tenant is held as `outdated`.

**Cost.** A sound tenant with such a copy is held too, even by an amendment that comes months later, and needs `release --has`. Its standing has 4 more bytes for each such migration.

**Why the rest stays open.** If the rollback and everything else came after the last backup, the place has the same bytes as if there had been no rollback. So only marking every copy would cover it. Any later amendment would then stop the writes of the whole restored fleet, which [we had rejected](../versions.md).
An amendment from before `upgrade finish` has no time and no mark, since 0.4.0 would drop them.

**Tests.** Its case in `openbugs`. For what is fixed: `TestARestoreHoldsTheCopiesThatMayLackARollbackByHand`, `TestAnAmendmentHoldsTheRestoredCopiesThatMayLackARollbackByHand`, `TestOfAWholeSnapshotOnlyAMissedCopyMayLackARollback` and `TestARestoredCopyIsOutdatedOnlyIfItMayLackARollbackAndItsStepIsAmended`. The earlier case, in which a run missed the tenant, now ends with it held.
