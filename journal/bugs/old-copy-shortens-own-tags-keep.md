# An old copy of storage silently shortens a tenant's own tag

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model). `tag keep --tenant` had given a tag ten years. After an old copy it had its first end again, and nothing said so.

**Cause.** Workers remembered only orders in the cluster record, and this one is in the tenant's table.

**Fix.** The record notes the last 256, and workers put those back. If there were more, the status says so, and nothing ends until the record is confirmed. Each such command now also writes the record.

`TestAnOldCopyOfStorageUndoesNoOrderAboutOneTenant` shows it.
