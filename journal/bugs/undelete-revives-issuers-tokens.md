# An undelete brought back an issuer's revoked tokens

Status: fixed
Area: access
Severity: leak

**Found by** an independent reviewer (a model), before any release had it.

**How it showed.** Revoke the subject `ann`, delete the tenant, and undelete it. Her token from the identity provider worked again. Any unexpired token also opened another customer's tenant that had taken the name.

**Cause.** A tenant's own tokens end with its id. An issuer's go by the name, and a new tenant began with no epoch and no revoked subjects.

**Fix.** A tenant whose name has had one before begins with the epoch of its creation (`settings.OfSuccessor`), however it is made. The first tenant of a name doesn't, since an application may make it for a user who has already signed in.
Copying the revocations at an undelete would have missed a restore from a backup, and the other customer.

**Test.** `TestAnIssuersTokenOpensNoLaterTenantOfItsName`.
