# A tenant stayed open after its master key was replaced by another of its name

Status: fixed
Area: access
Severity: loss

An independent tester (a model) found it in release 0.6.0.

**Symptom.** It went on confirming commits that nothing could open after its next sleep.

**Cause.** The check of a master key took an answer that the key doesn't open the wrapping for an outage.

**The fix.** That answer closes a tenant if it comes twice. It may mean one damaged wrapping, so each other key is then tried by itself. The check was made on the oldest key ([now on a witness](restored-vault-key-leaves-tenant-open.md)), since a new tenant's would pass. An engine that was removed from Vault counts as a denial too.

**The test** is `TestEachKeyIsJudgedByWhatReallyWrappedIt`, with `TestOnlyVaultsOwnWordIsADenial` on a real Vault.
