# An undelete that was under way brought a purged tenant back

Status: fixed
Area: tenants
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** A purge got 204, an earlier undelete then got 201, and the name served the purged rows for good.

**Cause.** The undelete read the deleted tenant's record only at its start. The purge fenced its claim, and it claimed again.

**Fix.** Each side writes before it reads. An undelete claims the name, stores its copy, and reads the record again before it publishes. A purge ends the records, then fences the name, and then erases whichever tenant has it.
It looks once more for records that a deletion has made meanwhile.

We first thought of keeping the purge's order, and erasing any tenant that it found at its end. That could have been a new one, which somebody had created once the old had gone.

**Test.** `TestNoUndeleteOutlastsAPurge`.
