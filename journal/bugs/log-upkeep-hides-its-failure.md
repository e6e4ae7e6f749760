# A failed fsync in the log's upkeep is put off

Status: open

An independent tester (a model) found it by reading. A node should exit on a failed fsync. `maintain` (internal/worker/replication/wal/segments.go) stores its error and ends,
with no log line. Only a writer that needs a segment which isn't ready reads it, and on an idle log none ever does. Until then nothing is erased or recycled, so a purged
tenant's records can outlast their hour. Commits have fsyncs of their own, and no way to lose one was seen. `maintain` should report its error at once, as a flush does.

No test shows it: it was found by reading, and never run.
