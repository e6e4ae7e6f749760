# After an accepted loss, an issuer that was added again took its earlier tokens

Status: fixed
Area: operations
Severity: leak

**Found** by an independent tester (a model). A former customer's token read the books of the name's next tenant.

**Cause** `accept-loss` gave its cutoff only to the issuers that the old copy of storage had in force.

**Fix** It also stores the cutoff as an ending with no name, which every issuer of tenants' tokens gets when it is added. So `accept-loss --all` and `--stores` now change the record even in a cluster with no issuer.

**Test** `TestAClusterThatHasGoneBackOpensNoTenantToANamesFormerUser`.
