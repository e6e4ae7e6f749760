# A rewritten record lets a damaged replica pass for whole

Status: fixed
Area: replication
Severity: loss

**Found** by an independent tester (a model), who read the recovery of a log against rule P2, and then showed it on scripted nodes. The proofs had not been released.

**How it shows** A standby frees the front of its log by writing old records again at the end, a batch at a time. It crashes between two batches, and damage takes all the originals of one replica's records.
The next start takes that replica for whole, though it has only the first batch. If the writer is away and the other standby lags, the takeover goes on without acknowledged commits. That is a loss from one damaged disk.

**Cause** After damage, a replica's end is unknown until a later entry says where it is. A new record says so, and a rewritten one doesn't. Both had one kind of entry, and recovery took a record for new if it was the furthest yet.
Once the originals are gone, a copy is the furthest. In 0.3.0 the same guess could only make a damaged replica seem merely short, which mattered if a second log was damaged too.

**The fix** A rewritten record has a kind of its own in version 3 of the log. We rejected trusting only marks after damage, since every busy replica would then count as lost after any damage. Writing the mark before the copies would not do, since the damage can take that too.

**Test** `TestARewrittenRecordWhoseOriginalIsDamagedProvesNothing`. The simulation had not found it in 20,000 seeds.
