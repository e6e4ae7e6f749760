# One tenant with over about 36,000 files made restore-cluster fail

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model), with a week's checkpoints of a busy tenant.

**Cause** The whole list of files went in one body, of at most 2 MiB. The first error also stopped every tenant not yet begun.

**Fix** Only a file of the highest lease is named, which is all that the worker uses. A tenant whose own files are missing or damaged is reported at the end.

**Test** `TestARestoreSendsNoListOfFilesAndOneBadTenantStopsNoOther`.

**Since then** [workers restore tenants themselves](../restore-on-demand.md), and that test went with the calls that it used. Its successor is `TestARestoreFinishesWithoutANameAndLeavesNoFilesOfIt`, and no list of files is sent any more.
