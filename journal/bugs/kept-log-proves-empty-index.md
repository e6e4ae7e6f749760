# A log that Pebble kept for reuse proves an index that has lost its tables

Status: fixed
Area: storage
Severity: loss

**Found** by an independent tester (a model), who deleted the marker of Pebble's manifest and saw the store prove its disk. That index happened to be whole, but a test then built one that wasn't. The proofs had not been released.

**How it shows** After damage to its manifest, an index opens without its tables, and its stamp still reaches the store's ticket. The store would then vote without heads that it had acknowledged. The false proof was shown on one directory, and the loss was not run on a cluster.

**Cause** The writes before a stamp have no links, so the stamp was flushed to a table, in the belief that they then couldn't go missing without it. But Pebble keeps a flushed log for reuse, and replays it if the manifest no longer says that it was flushed. That brought back the stamp with an unbroken chain.

**The fix** A store flushes until every log from the stamp's time has been reused or deleted, and only then writes its witness. To turn reuse off would have slowed every fsync. To void the stamp of an index with no identity would have missed one that keeps its oldest tables.

**Test** `TestLogsBringBackNoStampWithoutTheTablesBeforeIt`.

An independent reviewer (a model) found `TestAnIndexThatHasLostEarlierWritesHasNoStamp` as strict with its new set-up. It still requires that the torn index has the later write, lacks the earlier one, and isn't proved.
