# A cursor on a tag ended with its first token, though that was renewed

Status: fixed
Area: access
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A cursor on `acme@december` ended with `the token expired`, after a second `hello` had been accepted.

**Cause.** Only the writer knew of renewals.

**Fix.** The writer and the server of the past share `call.Renewals`.

**Test.** `TestOnlyItsHoldersTokenRenewsACursorOfThePresentOrThePast`.
