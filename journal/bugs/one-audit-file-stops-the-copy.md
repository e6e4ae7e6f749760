# One unreadable file stopped the copy of the audit log

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** Neither the rest of that hour nor any earlier hour was copied.

**Cause.** The first failure ended the whole try.

**Fix.** It copies what it can read, and tries again only the hours that failed.

**Test.** `TestAFileOfTheAuditLogThatCantBeReadHoldsUpNoOther` in `backup`.
