# An export with a malformed point gave the present

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model), with `?at_txid=1;`.

**Cause** Go's `URL.Query` drops a pair that it can't read, without a word.

**Fix** Every call other than SQL gets 400 for a query that can't be parsed, in the one place where such calls enter.

**Test** `TestMovingIn`, in `e2e`.
