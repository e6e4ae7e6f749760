# A released import took writes before its migrations, which then converted them

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), who was trying to break [the count of migrations](../levels.md). No release had it. An acknowledged 500 became 50,000.

**Cause** So that [reads go on](release-blocks-reads.md), a released tenant serves while it migrates. That let an import's writes in between its steps.

**Fix** From whatever ends an import's hold until it has no step left to take, its writes get `UNAVAILABLE`. After a failover the new writer runs no SQL before the steps anyway.

**Test** `TestAReleasedImportTakesNoWriteBeforeItsMigrations`.
