# A thousand names that the janitor couldn't tidy stopped every purge

Status: fixed
Area: storage
Severity: leak

**Found by** an independent tester (a model), who saw the janitor log "both as deleted and as alive" every 5 s after a loss of stores.

**How it showed.** With 1,000 names that always failed, no other tenant's files were erased. Records of deletions that storage had undone were such names.

**Cause.** Each round took the first 1,000 names that were due, and one that failed stayed first.

**Fix.** Names that have failed wait until all others that are due have had a turn. The record of a tenant that is alive again is looked at once a day.

**Test.** `TestRecordsThatCantBeTidiedHoldUpNoPurge` and `TestTheRecordOfAPurgeThatStorageHasUndoneIsLeftForLater`.
