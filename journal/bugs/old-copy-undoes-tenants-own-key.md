# An old copy of storage silently undoes `tenant key set`

Status: fixed
Area: storage
Severity: leak

**Found** by the developer (a model) who wrote [the rules of keeping](../who-may-destroy.md). The tenant was plain again, and took new rows.

**Cause.** That order was only in the tenant's key, which went back with it.

**Fix.** The record [notes it too](old-copy-shortens-own-tags-keep.md). The status names the tenant, which takes no SQL while it is plain.

`TestAnOldCopyOfStorageUndoesNoOrderAboutOneTenant` shows it.
