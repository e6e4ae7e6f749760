# Two `tenant limits` commands undo each other

Status: fixed
Area: tenants
Severity: wrong

An independent tester (a model) suspected it from the code, and a developer (a model) showed it with a test. Both succeeded, and the first one's limit was gone.

**Cause.** The command read all the limits, changed its own, and wrote them all back.

**Fix.** It sends only those that were given, with `PATCH`. The writer applies them to the limits in force as it logs the change. It costs nothing.

**Test.** `TestAChangeOfOneLimitUndoesNoOther`.
