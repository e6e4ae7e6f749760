# A Vault key that was replaced by one of RSA, or of another type, left its tenants committing

Status: fixed
Area: access
Severity: loss

An independent tester (a model) found it.

**Symptom.** They went on confirming commits that nothing could open, and after a restart got `UNAVAILABLE` for ever.

**Cause.** [The earlier fix](remade-master-key-leaves-tenant-open.md) knew two of Vault's phrases. A derived key or a signing key has others, and an RSA key answers with 500.

**The fix.** Any 400 to a request to decrypt means that the key doesn't fit, if it comes again after the worker's credentials have proved good. RSA's 500 is known by its words.

We thought of taking any 500 for a refusal while a fresh secret passes through the key. But a Vault that fails every second call would then close tenants, and an outage must close nobody.

**The test** is `TestAKeyOfAnyTypeThatTakesAnothersNameInVaultIsTheWrongOne`, on a real Vault.
