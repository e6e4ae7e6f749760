# A lost part of a backup's audit log was neither noticed nor copied again

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). After one object was removed, `backup audit` printed nothing of a tenant, and exited with 0.

**Cause** Nothing compared an hour's count with the files that the place had.

**Fix** `backup audit` does, fails, and leaves a note. At its hourly sweep, the follower copies again each hour that has a note, or fewer bundles than before. A bundle that is lost while no follower runs is found only by a reader, since reading 400 days of bundles at each start would cost too much.

**Test** `TestALostBundleOfTheAuditLogIsNoticedAndCopiedAgain`.
