# After an old copy of storage, a tenant with no trail skipped a migration

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading.

**How it showed.** A tenant kept a migration that the plan had lost, and counted the next new one as applied. It must have taken no migration since level 3, and stayed cold while the plan grew again, or the cluster must have been below that level.

**Cause.** [Only a trail](old-copy-runs-migration-twice.md) showed that a count was of other steps, and this tenant had none.

**Fix.** Such a tenant is held as `astray` if its list lacks steps that are counted, has as many others instead, and was last written before one of those steps was added. That needs no new format, so it works below level 3 too. The list is read when the tenant wakes, so until then the status still counts the step as applied.

We had left this open because SQL can change the list. But SQL that only removes rows, or only adds some, holds nothing, and a list alone never lowers a count. The tenant is counted anew only at level 3, and only once the operator adds the very names that the plan lacked when it woke. If its SQL has dropped the list, nothing is left to go by.

A wrong guess was that any such list shows the bug. It also looks so between an operator's `--has` and the next write of the list, so the rule is off from an operator's word until the next step runs. The first fix also held a tenant whose SQL had renamed the rows, which an older test caught. Hence the times, for which the workers' clocks must agree to within the length of the recovery.

**Tests.** `TestAColdTenantWithNoTrailSkipsNoStep`, `TestSQLThatRenamesAListedStepUndoesNoCount`.
