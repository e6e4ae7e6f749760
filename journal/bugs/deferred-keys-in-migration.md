# A migration with no BEGIN had its deferred foreign keys checked after each statement

Status: fixed
Area: migrations
Severity: refusal

**Found** by an independent tester (a model), with a goose file that renumbers a parent and then its child. It failed, and the tenant was stuck.

**Cause** The statements made one commit of Paddock's, but each was a transaction of SQLite's.

**Fix** A script with no transaction of its own and no `VACUUM` runs in one. That transaction ends before a PRAGMA that sets `foreign_keys`, which would do nothing inside it. It also ends before `defer_foreign_keys`: turning that off makes SQLite forget the broken keys, so one plain transaction would have committed orphans that used to be refused.

**Test** `TestAMigrationsDeferredKeysAreJudgedAtItsEnd`.
