# An administrative call ran on after its token had ended

Status: fixed
Area: access
Severity: leak

**Found by** the developer (a model) who fixed [waiting writes](revoked-token-writes-while-waiting.md), and left these.

**How it showed.** A client sent all but the last byte of `PUT /v1/tokens/named/late`, and the rest after `key rotate-admin` had returned. It got a new named token. So could an import, a fork or a
tenant's token be had. A restore that waited for the write turn applied after `token revoke`, and an export went on to its end. Two rotations at once both got the new admin token.

**Cause.** The token was checked once, when the headers had come.

**Fix.** The call's context carries the token's source, and the worker cancels it as it takes in a record that ends the token, before it confirms that to whoever revoked it. Every call already
bore a client that hangs up, so that adds no new way to fail. Requests to the writer carry the source, and work that is detached there is cancelled likewise. Each read of a body and each
write of an export looks again. A change of keys or settings judges its caller by the very record that it changes, so those are in one order with the revocation.

A call that had done nothing gets 401, and one that may have gets 504.

**What a revocation doesn't undo.** A write to storage that had left the worker may land just after it. A drain or a migration that is already in the cluster record goes on.

**A wrong guess.** The revocation could wait until the calls had returned. But a client can hold a body open, and so would make its own revocation fail.

**Cost.** None for SQL. A call that ends tokens no longer stops when its client hangs up.

**Tests.** In `e2e`: `TestACallWhoseBodyComesAfterItsTokenEndedIsRefused`, `TestAWaitingRestoreEndsWithItsToken`, `TestAnExportEndsWithItsToken` and `TestOnlyOneOfTwoRotationsGetsANewAdminToken`.
