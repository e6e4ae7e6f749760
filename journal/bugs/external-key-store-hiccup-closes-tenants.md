# A slow key store behind AWS KMS closed every open tenant

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it in release 0.6.0.

**Symptom.** They got `KEY_DENIED` while the store throttled, and the error left out the reason.

**Cause.** Every `KMSInvalidStateException` counted as a denial, but a custom key store gives it for any failure.

**The fix.** It counts only if its message is about the key: a pending deletion or import, a disabled or missing key, or denied access. The error has the message, without ARNs. The words haven't been tried on AWS itself.

**The test** is `TestOnlyTheWordOfAWSIsADenial`.
