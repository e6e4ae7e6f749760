# A rollback said nothing of a deleted tenant

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Undeleted after a rollback and an amendment, the tenant had the bad version, and took writes.

**Cause.** The list of a migration's takers had only live tenants and templates.

**Fix.** It has the deleted tenants too, from their tombstones and then their records. `roll-back` names each, with the undelete that brings it back from just before the migration. That costs one listing of the deleted tenants.

**Tests.** `TestARollbackAccountsForCopiesAndDeletedTenants`.

**A wrong first fix.** It [failed on an unreadable record](unreadable-deleted-record-blocks-roll-back.md).
