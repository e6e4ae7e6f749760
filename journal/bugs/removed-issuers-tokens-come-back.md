# Adding an issuer again revived the tokens that its removal had ended

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** An operator's token had leaked, so its issuer was removed. Once that was added again, the token exported any tenant.

**Cause.** A token is matched to its issuer by `iss` and `aud`, and so took on the new entry's id.

**Fix.** The removal's ending names the issuer and has a [cutoff](../cutoffs.md), which `issuer add` gives to the new entry. If a removal may have been forgotten, the cutoff is the time of the addition. A worker of 0.6.0 ignores it, and drops it when it changes the ring.

**Test.** `TestAnIssuersTokensOpenATenantOrGiveScopes` and `TestAnIssuerThatIsAddedAgainTakesNoTokenThatWasEnded`.
