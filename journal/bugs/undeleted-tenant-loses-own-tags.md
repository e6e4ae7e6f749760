# A tenant's own tag with no end is erased though the tenant was undeleted

Status: fixed
Area: tenants
Severity: loss

**Found** by a reviewer of the manual (a model). The manual admitted it. After an undelete, `acme@audit` could be read until the deletion's retention ended, and was then erased.

**Cause.** An undelete makes a new tenant, and the tags stay with the deleted one. Of those, only the ones with an end outlived its retention.

**Fix.** From level 5, an undelete marks the deleted tenant's record, and all of a marked one's tags stay until they are deleted. Keeping every deleted tenant's tags would have broken the promise that a deleted tenant goes with the retention.

`TestATenantThatWasUndeletedKeepsItsTags` shows it.
