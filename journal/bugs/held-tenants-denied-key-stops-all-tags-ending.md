# One held tenant whose key is denied keeps every group's tags from ending

Status: fixed
Area: tenants
Severity: refusal

**Found** by an independent tester (a model). A customer under a legal hold withdrew its master key. No tag of any group could then be deleted, and none expired.

**Cause.** Before a tag ends, the held tenants' tables are read to see whether they have sealed it. That used their keys, and failed as a whole.

**Fix.** It reads only the outlines, which need no key. A table that is damaged counts as having sealed nothing, and so holds up only its own group's tags. A held tenant whose head can't be read still holds up all, since its group is unknown.

`TestAHeldTenantWhoseKeyIsGoneHoldsUpNoOtherTag` shows it.
