# A Vault Proxy that couldn't log in closed every open tenant

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it in release 0.6.0.

**Symptom.** All open encrypted tenants got `KEY_DENIED`, though nobody had touched the key.

**Cause.** Vault answers a request with no token with the same 403 as one that a policy forbids.

**The fix.** A 403 is a denial only if it comes again after `auth/token/lookup-self` has passed the credentials. A token or a gateway that bars that call still gets its denials. A denied call now takes three requests.

**The test** is `TestOnlyVaultsOwnWordIsADenial`, on a real Vault.
