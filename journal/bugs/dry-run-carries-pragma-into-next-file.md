# A dry run carried a PRAGMA into the next file

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** It counted no changed rows for two files that then deleted two, since the first set `case_sensitive_like`.

**Cause.** All files ran on one connection, and only `foreign_keys` was reset between them.

**Fix.** Each file gets a new connection and session, on the same draft. That ends temporary tables too.

**Tests.** `TestADryRunStartsEachFileAnewAndIsFree`.
