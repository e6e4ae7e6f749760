# A branch's file could take its group's first migration twice

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), before any release had branches. It tried a group's first migration on a branch, exported that, imported the file and added the migration. 700 cents became 70,000.

**Cause** In a group with no migrations, an export's list is left alone. So the file lacked the row `(perhaps more)`, which holds the new tenant. Another group's list in such a branch was passed on as certain, too.

**Fix** A branch's export or backup always gets that row.

**Test** `TestABranchsFileIsInDoubtBeforeItsGroupsFirstMigration` in `e2e`.
