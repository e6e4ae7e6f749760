# A resent request applied again once a deleted tenant had come back at a tag

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model), who tried the fix of [the first such bug](resend-after-undelete-applies-twice.md).

**Cause** That fix left out two ways back. `backup restore` of a deleted tenant's tag sent no receipts, though the backup had them. And with a retention of under a day, a tenant that has only its tags has lost receipts that are still valid.

**Fix** One function gives the receipts for both commands. Where they are lost, and the tag is younger than a receipt's life, it refuses the tenant's own name, and says when that will be free.
Keeping the receipts beside the tags would have kept answers, and so rows, past the retention.

**Test** `TestADeletedTenantsTagRunsNoRequestAgain`.
