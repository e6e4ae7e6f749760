# The keys' backup missed a change of master key whose command had failed

Status: fixed
Area: backups
Severity: loss

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** `tenant key set` fails after the key has changed. `tenant key show` has the new master key, and the status calls the keys' backup up to date, though its copy needs the earlier one until the next full comparison.

**Cause.** The change was noted only afterwards. A second try didn't note the forks' keys that the first had moved. And a record that had gone back could count up to the backup's number again.

**The fix.** The change is [also noted under its claim](../encryption.md#the-keys-backup), a second try notes the forks, and the count holds only until a loss is accepted.

**The tests** are `TestAKeysBackupHearsOfAChangeWhoseCommandHasFailed` and `TestAWorkerFollowsAChangeOfWhichOnlyTheWarningIsHeard`.
