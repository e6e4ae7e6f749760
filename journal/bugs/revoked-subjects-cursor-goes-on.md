# A revoked subject's cursor went on after a `hello` with another's token

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** Ann was revoked, and her socket sent a guest's token. Her cursor gave all the rows that were in buffers, of a table that the guest may not read.

**Cause.** The socket took any token of the same tenant and epoch for a renewal. The writer had a rule of its own, which told subjects apart, but not named tokens.

**Fix.** Both go by `Grant.Holder`, which has whom a token is for and all that it allows. The answer to a token's check carries its hash. A proxy of 0.6.0 ignores that.

**Test.** `TestOnlyItsHoldersTokenRenewsACursorOfThePresentOrThePast` and `TestAnotherHoldersTokenRenewsNoCursor`.
