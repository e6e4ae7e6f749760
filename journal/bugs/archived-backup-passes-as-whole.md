# A backup passes as whole, though its files are archived and can't be read

Status: fixed
Area: backups
Severity: loss

Found by an independent tester (a model), on a mock of S3.

**Promise** "A run that exits with 0 has made a snapshot that restores" ([backups](../../docs/operating/backups.md)).

**Steps** Back up an idle tenant to a bucket, and move the place's files to Glacier. The next `backup run` exits with 0, and the status is well.
`backup export` fails with `InvalidObjectState`. So it was with templates, with a continuous backup's snapshots, with the archive tiers of Intelligent-Tiering, and with a disabled key.

**Cause** `contents` counted every listed object as present. An idle tenant's files are never read again.

**Fix** It counts only [what can be read at once](../unreadable-backups.md). The run warns, and copies the rest again. It fails if the cluster lacks them too, or if the place won't give back what it has just taken.
A template that had lost a file also still counted as checked, so its changed tenants were missed for one run.

`TestARunCopiesAgainWhatThePlaceWontGiveAtOnce`, `TestAFollowerCopiesAgainWhatThePlaceWontGiveAtOnce` and `TestARunFailsIfItCantMakeTheBackupReadable` show it.

Nothing looks for archived files in a cluster's own bucket. Their tenant is refused aloud, and [the manual](../../docs/operating/storage.md#s3) forbids such rules.
