# A held tenant can be purged after storage has gone back and every worker has lost its disk

Status: fixed
Area: storage
Severity: loss

**Found** by the developer (a model) who wrote [the rules of keeping](../who-may-destroy.md). The hold was made after the copy, and the purge succeeded.

**Cause.** Only the workers' disks remembered the hold, and a purge took their silence for its absence.

**Fix.** A worker whose memory is from a record that lacked nothing says so in the record, whenever that may have gone back. Until one has, or the operator confirms, purges, shreds and the deletion of tags are refused.
A memory that began on an empty disk counts only once storage has been vouched for, so neither a restart nor a second `accept-loss` makes one up. Workers that have all lost their disks can't tell an old copy from sound storage, so the refusal meets that case too.

`TestNothingIsPurgedWhileNobodyRemembersTheHolds` shows it.
