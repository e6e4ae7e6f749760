# A provider's token from just after its tenant was refused for good

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A program made a tenant under a used name, and then got its user a token. That got 401 for all its life. The same happened after a revocation.

**Cause.** The [cutoff](../cutoffs.md) is in microseconds, and providers round `iat` down to a second. To round the cutoff down too would revive tokens.

**Fix.** A call that has drawn a cutoff holds its answer until the next whole second, if the cluster has an issuer whose tokens it concerns. That costs such calls half a second on average. A provider that backdates `iat`, or whose clock is behind, still has its tokens refused for that long.

**Test.** `TestAnIssuersTokenOpensNoLaterTenantOfItsName`, which no longer waits, and `TestATokenFromAfterTheWaitIsAfterTheCutoff`.
