# A copy from a backup was plain, though its tenant had since got a master key

Status: fixed
Area: backups
Severity: leak

One independent tester (a model) suspected it by reading, and another showed it on the real program. No release had it.

**Symptom.** After `tenant key set`, `backup restore` from an earlier snapshot made a plain tenant, and didn't say so. All that was written to it stayed plain, and its customer couldn't deny it.

**Cause.** The command took the master key from the copy, which had none.

**The fix.** It also asks the cluster for the keys of that very tenant, live or deleted. Another cluster doesn't know them, and a token without the scope `backup` may not ask, as the manual says.
We didn't look in the keys' place, since that lags until the next run, and a plain copy must not depend on it.

**The test** is `TestACopyFromBeforeATenantGotItsMasterKeyGetsThatToo`, which failed before.
