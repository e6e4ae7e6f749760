# A tenant under a legal hold loses a group's tag that ends before it is sealed

Status: fixed
Area: tenants
Severity: loss

**Found by** a reviewer (a model), on the real program. No release has tags.

**How it shows.** A tenant is under a legal hold. Its group gets a tag, which is deleted or expires before the janitor has come to that tenant. In a large fleet that may take hours.
Reading the tag then gets `OUT_OF_RANGE`. The hold kept the tenant's history, but nothing said any more which moment the tag stood for.

**Cause.** A hold spares the rows of a tenant's table. A pending tag has no row, and is only in the cluster record.

**Fix.** Whoever ends a group's tag first reads the tags of all held tenants, and refuses or waits while one has it pending. The change of the record checks that no hold has come since.
Keeping ended tags in the record for the holds' sake would need no reads, but the record would grow for as long as any hold lasts.

**Test.** `TestAHeldTenantKeepsAGroupsTagThatEndsBeforeItIsSealed`.
