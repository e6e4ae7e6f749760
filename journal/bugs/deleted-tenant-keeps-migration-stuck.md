# A migration stayed stuck after its only stuck tenant was deleted

Status: fixed
Area: migrations
Severity: minor

**Found** by an independent tester (a model). `paddock status` went on failing, and pointed to `migrate status`, which named nobody. Only `retry` ended that.

**Cause** The plan notes the first failure of each attempt, and nothing but a new attempt cleared the note.

**Fix** A status that has counted every tenant, and finds none stuck at such a step, begins a new attempt. Clearing the note wouldn't do, since workers remember their failures and would note them again.

At first only `migrate status` counted, so a pipeline's `status --wait` went on failing until somebody ran that. Another tester repeated this. Now the writer that deletes a stuck tenant counts too, within a second.
A count on every `status` or on every deletion would have scanned the heads again and again for as long as a tenant really is stuck.

**Left** A fleet whose status takes several pages still needs `retry`. If the writer dies just after the deletion, or some tenant's writer doesn't answer its count, `migrate status` is still needed.

**Test** `TestAMigrationIsNoLongerStuckOnceItsStuckTenantIsGone` and `TestTheStatusRecoversByItselfOnceTheStuckTenantIsDeleted` in `e2e`.
