# Before `upgrade finish`, a rollback goes to the wrong commit if lost migrations came back in another order

Status: fixed
Area: migrations
Severity: loss

It is what is left of [an earlier bug](readded-folder-misleads-roll-back.md). A developer (a model) showed it on real processes.

A tenant took `2_cents` and then `1_notes`, and an old copy of storage lost both from the plan. They were added again in order, still below level 3. `migrate roll-back 2_cents` undid only the commit of `1_notes`, and succeeded. The tenant kept the rows of `2_cents`, and no longer counted it.

**Cause** Below level 3 a timeline has only the index of the step that a commit ran. Its name can't be added there, since 0.4.0 must read that head.

**What we tried** We took no commit without a trail for any step. Then no migration from before `upgrade finish` can be rolled back, as it can in 0.4.0, and three tests failed, so we undid it.
A plan can't know that a step is being added again, and a head has no dates for its commits. Comparing each commit's date with its step's was not built: it would rest on two workers' clocks, and a tenant often takes a step within milliseconds.

**It was wider than that.** A reviewer (a model) showed the same wrong rollback after `upgrade finish`, and also when one migration came before the finish and one after. A tenant's first trail covers all its steps at once, so it doesn't say which of them that commit ran.

**Fix.** The list of a migration's tenants marks each commit as `unconfirmed` unless the timeline has the step's own name. `roll-back` then sends that name with the restore, and the writer checks that this very commit added it to `libsql_migrations`, and added no other. A writer of 0.5.0 would ignore the name, so before level 4 such a restore is refused.
The review's patch asked only whether the name had appeared, which any migration's commit does after SQL has dropped the list.

**Tests.** `TestOnlyACommitThatTheTimelineNamesNeedsNoConfirming` has all three cases. `TestARollbackOfAnEarlierReleasesCommitNeedsTheTenantsOwnList` runs on the data of 0.4.0.
