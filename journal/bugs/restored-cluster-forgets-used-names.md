# In a restored cluster, a deleted tenant's tokens opened the next tenant of its name

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** `acme` was deleted, and the cluster was backed up and restored. A new customer took the name, and the former one's token from the identity provider read the new rows. An old copy of storage did the same.

**Cause.** Only a name's tombstone said that it had been used, and a backup has none.

**Fix.** An issuer that is added to a restored cluster gets the [cutoff](../cutoffs.md) of that moment. `accept-loss --all` and `--stores` give one to each issuer of tenants' tokens. So users must sign in again after either.

**Test.** `TestAClusterThatHasGoneBackOpensNoTenantToANamesFormerUser`.
