# A tenant with many idempotency keys couldn't be brought back under its name

Status: fixed
Area: tenants
Severity: refusal

**Found** by an independent tester (a model), with 2 GB of stored answers in a tenant of 8 kB. No release had it.

**Cause** [An undelete now copies the receipts](resend-after-undelete-applies-twice.md), within deadlines that counted only the database's bytes.

**Fix** Both deadlines count the receipts' bytes too, and rivals see that copy's progress. An allowance for the most that a tenant may have would have left a hung storage unnoticed for hours.

**Test** `TestACreationHasTimeForItsLegacy`.
