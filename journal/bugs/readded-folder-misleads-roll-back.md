# After a folder was added again in another order, a rollback went to the wrong commit

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Two migrations had been deployed out of order. After an old copy of storage the folder was added again, in order. `roll-back` then undid the other one, and the tenant kept 7000 for 700.

**Cause.** A timeline says by its index which step a commit ran, and a trail ignores order.

**Fix.** The difference between two trails is the hash of the name of the step, so `Plan.TookAt` goes by that. A commit with no trail is not taken for a step that was added at level 3, and `roll-back` says that it does not know the commit. Below that level there are no trails, so [a change of order still goes unseen there](roll-back-before-finish-trusts-order.md).

**Tests.** `TestAStepsCommitIsFoundByItsNameOrNotAtAll`.
