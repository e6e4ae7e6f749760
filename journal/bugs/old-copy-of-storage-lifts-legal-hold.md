# An old copy of storage silently lifts a legal hold, and the held tenant is erased

Status: fixed
Area: tenants
Severity: loss

**Found** by an independent tester (a model). Storage went back to before a hold on a deleted tenant. The janitor erased that within seconds, and the next prune took the backup's copy. A later `group encrypt` or shred was undone as silently.

**Cause.** Those orders live in the cluster record, and only migrations asked whether that might have gone back.

**Fix.** Nothing expires and nothing is pruned while the record is unconfirmed. Each worker also keeps the orders on its disk, and puts back those that such a record lacks. The status names lost tags and undone shreds. Each expiry costs one more call to the stores. [The design](../who-may-destroy.md) has the options.

`TestAnOldCopyOfStorageUndoesNoOrderToKeep`, `TestNothingExpiresUntilTheRecordIsConfirmed` and `TestTheStatusNamesAShredThatAnOldCopyHasUndone` show it.
