# `paddock dev` never started once its workers' and stores' directories were emptied

Status: fixed
Area: operations
Severity: refusal

**Found by** an independent tester (a model), who followed the manual's steps for a new cluster on the same machines.

**Cause.** It deleted the old id, and then found it again in a coordinator's cached view. That id had no permit, so nobody founded it.

**Fix.** It takes an id only from the directories that hold data.

**Test.** `TestDevFoundsANewClusterOnceItsWorkersAndStoresAreEmpty` in `e2e`.
