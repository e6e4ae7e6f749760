# Rolling back one migration made a tenant take an earlier one twice

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** After `release --has 0002` and a rollback of `0003`, the tenant was held before `0002`. Its release turned 500 cents into 50,000.

**Cause.** `--has` changed only the count. The list got its row in the commit of `0003`, and a restore trusted only the list.

**Fix.** The count has a history by txid, which `--has` adds to and a restore reads. `release-all` no longer says `--has none` for everybody. See [the count of migrations](../levels.md).

**Tests.** `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle`, `TestProgressNeverNamesAWrongTxid`.
