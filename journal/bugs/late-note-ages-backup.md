# A resent note of a backup could put back an older time and schedule

Status: fixed
Area: backups
Severity: minor

**Found by** a developer (a model), by reading.

**How it showed.** It was never seen on a cluster. A late copy of `PUT /v1/backup/latest` replaced the next run's note, so the status would call a good backup overdue, or expect a schedule that had ended.

**Cause.** The backup commands resend all their calls, and the last note to arrive was kept.

**Fix.** The note with the later time is kept, unless that time is yet to come. The other PUTs are a restore's, and bear being late: the first ends the token that its copies carry, and the rest write only to names that have never had a tenant.

**Test.** `TestALateNoteOfABackupLeavesTheLaterOne`, and `TestTheStatusKeepsTheLaterOfTwoBackups` in `e2e`.
