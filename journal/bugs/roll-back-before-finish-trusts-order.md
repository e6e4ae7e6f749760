# Before `upgrade finish`, a rollback goes to the wrong commit if lost migrations came back in another order

Status: open
Area: migrations
Severity: loss

- Symptom: `migrate roll-back` undoes the wrong migration, and succeeds
- Trigger: Before `upgrade finish`, migrations that an old copy of storage lost were added again in another order
- Remedy: Add them in the order of their deployment, or finish the upgrade first

It is what is left of [an earlier bug](readded-folder-misleads-roll-back.md). A developer (a model) showed it on real processes.

A tenant took `2_cents` and then `1_notes`, and an old copy of storage lost both from the plan. They were added again in order, still below level 3. `migrate roll-back 2_cents` undid only the commit of `1_notes`, and succeeded. The tenant kept the rows of `2_cents`, and no longer counted it.

**Cause** Below level 3 a timeline has only the index of the step that a commit ran. Its name can't be added there, since 0.4.0 must read that head.

**What we tried** We took no commit without a trail for any step. Then no migration from before `upgrade finish` can be rolled back, as it can in 0.4.0, and three tests failed, so we undid it.
A plan can't know that a step is being added again, and a head has no dates for its commits. Comparing each commit's date with its step's was not built: it would rest on two workers' clocks, and a tenant often takes a step within milliseconds.

**To avoid it,** add lost migrations again in the order in which they were deployed, or run `upgrade finish` first. The rollback then says that it doesn't know the commit.
