# A migration stayed stuck after its only stuck tenant was deleted

Status: fixed
Area: migrations
Severity: minor

**Found** by an independent tester (a model). `paddock status` went on failing, and pointed to `migrate status`, which named nobody. Only `retry` ended that.

**Cause** The plan notes the first failure of each attempt, and nothing but a new attempt cleared the note.

**Fix** A status that has counted every tenant, and finds none stuck at such a step, begins a new attempt. Clearing the note wouldn't do, since workers remember their failures and would note them again.

**Left** A fleet whose status takes several pages still needs `retry`.

**Test** `TestAMigrationIsNoLongerStuckOnceItsStuckTenantIsGone` in `e2e`.
