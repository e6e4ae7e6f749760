# One dead connection to Vault kept cold tenants from waking for minutes

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it in release 0.6.0.

**Symptom.** New connections worked at once, yet cold tenants got 503.

**Cause.** All calls shared one connection of HTTP/2, which was never idle, and so never closed.

**The fix.** The clients of S3, Vault, AWS KMS and identity providers share one setting, `outside.Configure`, which gives each call in flight its own connection. A burst of wakes now opens more connections.

**The test** is `TestNoCallSharesItsConnection`.
