# A restored cluster forgot recent forks, so a rotation left them behind

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it in release 0.6.0.

**Symptom.** After a restore from a continuous backup, `tenant key set` left a fork under the earlier master key, and nothing named it.

**Cause.** Only a note leads from a tenant to its forks. The backup got a fork's key at once, but the note only at its hourly comparison.

**The fix.** A restore writes the note from the fork's key, which names its source. That mends the backups of earlier releases too. If a fork between two others never reached the backup, no note leads past it, and [the count](../earlier-master-keys.md) names the last.

**The test** is `TestARestoreWaitsForTheKeysPlaceAndFindsForksWithoutTheirNotes`.
