# A failover in one write could go on from an old copy of the bucket

Status: fixed
Area: replication
Severity: loss

An independent reviewer (a model) found it by reading. It wasn't shown on the real program, and no release had it.

**Cause.** With [no claim before a failover](../lost-zone-on-s3.md), a standby's replica no longer proved that its lease had been won. We argued that T2 would notice instead, since the old members drop their replicas. But they do so on a message that may be lost.

1. A wins the lease after W's, and commits with B, which misses the word that the head is settled.
2. A dies, the bucket goes back to W's head, and W returns.
3. B takes over from W's lease, and drops its later replica. Only the marks could still notice, and their second copy is best effort.

Also, a delayed `Reopen` could write the very version that a mark asks for, and so make an old copy pass. The model had no old copies of storage, and so showed neither.

**Fix.** Failovers claim first again, as in 0.5.0. To bring the single write back, a standby must store that it has a record beyond its attach.
A cold tenant's `Reopen` [could overwrite evidence too](wake-overwrites-evidence-of-old-bucket.md).

**Test.** None is new, since the fix is a removal.
