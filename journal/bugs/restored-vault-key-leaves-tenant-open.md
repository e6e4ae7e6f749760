# When a Vault key was restored, the tenants under its stand-in went on committing

Status: fixed
Area: access
Severity: loss

An independent tester (a model) found it.

**Symptom.** A key was deleted and made again, a tenant was created, and the first key was restored. That tenant stayed open, and got `KEY_DENIED` for good after its next sleep.

**Cause.** Vault calls both contents "version 1", and the check tried only the oldest wrapping of that name, which opened again.

**The fix.** One key speaks for another only once both have opened in one check. The witness is a key that has passed before, so any change of the content fails it, and each key is then tried by itself.
Trying the oldest and the newest would have missed the keys between them.

**What it costs.** One more call to Vault for each tenant that stays open until a check, and at most 64 of those in a worker's check of one master key. AWS KMS and files name their contents exactly, and need none.
A key that a worker gets from another just after the restore waits for its turn among those, so after a failover of thousands it can stay open for longer than a minute.

**The test** is `TestAKeyClosesWhenVaultGoesBackToAnEarlierKeyOfThatName`, on a real Vault.
