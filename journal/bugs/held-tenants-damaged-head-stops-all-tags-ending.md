# One held tenant whose head is damaged keeps every group's tags from ending

Status: fixed
Area: tenants
Severity: outage

**Found** by the developer (a model) who wrote [the rules of keeping](../who-may-destroy.md). `tag delete` failed for any group.

**Cause.** A held tenant must first seal a tag that ends, and without its head nobody knows its group.

**Fix.** From level 5 the tag ends, and the record keeps it for that name alone until the hold is lifted. Past 1,000 such tags the refusal returns.

`TestAHeldTenantWhoseHeadIsDamagedHoldsUpNoTagAndLosesNone` shows it.
