# Ended tokens worked again after the loss of two stores was accepted

Status: fixed
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it showed.** A named token is revoked while one store is down. The other two lose their disks. After `accept-loss --stores` and the steps for an old copy, the token writes again.

**Cause.** The third store is [an old copy](old-storage-revives-ended-tokens.md).

**Fix.** [That of an old copy](../endings.md) mends this too. We didn't have a revocation wait for all three stores, since none could then finish while one is down.

**Test.** `TestAnOldCopyOfStorageRevivesNoToken`. This bug's own case then got 401.
