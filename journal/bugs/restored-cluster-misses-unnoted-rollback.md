# A restored cluster passes a bad migration as amended, if the plan never noted its rollback

Status: fixed
Area: backups
Severity: wrong

**Found by** a developer (a model), as what [marks of versions](../versions.md) leave. An independent tester (a model) showed [its sibling](lagging-copy-passes-as-amended-without-mark.md). Release 0.4.0 has it too.

**How it shows.** A migration is undone with `tenant restore`, and the cluster is lost before the backup has that. After `restore-cluster` and the amendment, that tenant has the bad rows, and isn't held.
The same goes for any rollback whose amendment came before `upgrade finish`, and then `backup restore` does it too.

**Cause.** The copy is just like that of a tenant which rightly keeps a first version.

**What 0.5.0 did.** Often the backup does show that it may lack something. A run has missed the tenant, or the migration was paused or amended after the tenant's part had stopped. The command of 0.4.0 pauses before it rolls back.
`restore-cluster` now gives such a copy a mark for the migration, in all of its history. The mark does nothing until the migration has other SQL than the tenant took, whether the amendment came before the loss or after it. Then the tenant is held as `outdated`.

**Cost.** A sound tenant with such a copy is held too, even by an amendment that comes months later, and needs `release --has`. Its standing has 4 more bytes for each such migration.

**Why that left some.** If the rollback and everything else came after the last backup, the place has the same bytes as if there had been no rollback. So only marking every copy would cover it. Any later amendment would then stop the writes of the whole restored fleet, which [we had rejected](../versions.md).
An amendment from before `upgrade finish` has no time and no mark, since 0.4.0 would drop them.

**Fix.** Paddock no longer guesses whether somebody has rolled back by hand: it asks. `amend` is refused while a tenant or a template has the earlier SQL, unless a `roll-back` came first, or it has `--keep`. Without `--keep` it also notes a rollback, so a copy that turns up later is held. In the restored cluster the tenant has the bad version again, so the amendment is refused and names it.
The review's patch let any paused step with a rollback's mark be amended. But an amendment now leaves that mark too, so a second one would have held every tenant without a word. The check goes by each tenant's own marks instead.

**What remains.** Amendments from before level 3 left no marks, so backups from before it can't be judged. The upgrade ends with a whole new snapshot.

**Tests.** `TestAnAmendmentLeavesNoTenantWithTheEarlierSQLUnasked` and `TestARestoredClusterAsksBeforeItKeepsAVersionThatWasUndoneByHand`.
