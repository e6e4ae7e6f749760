# `token revoke` with the token in place of its name put that token in the logs

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** The call got 400, so the token stayed valid, and it was in the worker's log and the audit log. So was one in `?authToken=`.

**Cause.** Both logs record a call's path and body as they came.

**Fix.** `redact.Tokens` takes out whatever looks like a token, where every audit event is made and where every line of a node or a proxy is written. Leaving out only invalid names and unknown parameters would have missed the errors that quote them.

**Test.** `TestNoLogHoldsAToken`.
