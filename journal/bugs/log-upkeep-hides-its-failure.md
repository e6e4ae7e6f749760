# A failed fsync in the log's upkeep is put off

Status: fixed
Area: replication
Severity: loss

**Found by** an independent tester (a model), by reading.

**How it showed.** A node should exit on a failed fsync. The goroutine that makes, recycles and erases segments stored its error and ended, with no log line. Only a writer that needed a segment which wasn't ready
read it, and on an idle log none ever does. Until then nothing was erased or recycled, so a purged tenant's records could outlast their hour. Commits have fsyncs of their own, and no way to lose one was seen.

**Fix.** The upkeep reports its error at once, and the worker exits as it does for [damage](damage-before-a-record-loses-it.md). A disk that is only full, while the segment isn't needed yet, is tried again each second.
That used to end the upkeep for good, so the worker exited later even if room had been made.

The same tester's leads were right too.

| Lead | Now |
|---|---|
| A sector that can't be read ended each start | It counts as damage, and its file isn't recycled. A read that spans one between two entries is split. With over 64 bad blocks in a segment the start still fails, since such a disk may come back whole |
| The scrub didn't notice a deleted or replaced segment | It does, and the segment is put back |
| A start wrote the whole last segment again | It writes only the last write again |

**Cost.** An fsync of the directory for each segment that is removed.

**Tests.** `TestAFailureOfTheUpkeepIsReportedAtOnce`, `TestABadSectorIsDamageAndABadDiskIsRefused` and `TestADeletedSegmentIsNoticedAndPutBack`, in `worker/replication/wal`.
