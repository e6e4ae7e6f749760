# Ended tokens work again after the loss of two stores is accepted

Status: open
Area: access
Severity: leak

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** A named token is revoked while one store is down. The other two lose their disks. After `accept-loss --stores` and the steps for an old copy, the token writes again.

**Cause.** The third store is [an old copy](old-storage-revives-ended-tokens.md).

**What was tried.** No fix was attempted. The ways out for an old copy apply here too. A revocation could also wait for all three stores, but then none could finish while one is down.
