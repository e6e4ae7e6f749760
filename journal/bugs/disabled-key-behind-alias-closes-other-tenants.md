# Disabling an alias's earlier key also closed the tenants under its present key

Status: fixed
Area: operations
Severity: outage

An independent tester (a model) found it in release 0.6.0.

**Symptom.** Tenants whose master key was enabled got `KEY_DENIED` for a moment, again and again.

**Cause.** One key was tried for all that had the same URL.

**The fix.** Keys are grouped by what really wrapped them, which the service names at each unwrapping.

**The test** is `TestEachKeyIsJudgedByWhatReallyWrappedIt`.
