# A held tenant can be purged after storage has gone back and every worker has lost its disk

Status: fixed
Area: storage
Severity: loss

**Found** by the developer (a model) who wrote [the rules of keeping](../who-may-destroy.md). The hold was made after the copy, and the purge succeeded.

**Cause.** Only the workers' disks remembered the hold, and a purge took their silence for its absence.

**Fix.** Purges, shreds and the deletion of tags are refused until the operator confirms the record. At first a worker that remembered the orders could lift that refusal, but [its memory can go back too](machines-snapshot-lets-purge-take-held-tenant.md).
Workers that have all lost their disks can't tell an old copy from sound storage, so the refusal meets that case too.

`TestNothingIsPurgedUntilTheRecordIsConfirmed` shows it.
