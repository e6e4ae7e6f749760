# The death of a standby failed a large commit

Status: open

An independent tester (a model) found it, from checkpoints that logged "storage has promised a later lease" at a writer that
kept its tenant.

## How it showed

1. Start four workers with `--storage-delay 150ms`.
2. Send `BEGIN IMMEDIATE` and INSERTs of 60 MB, and keep the baton.
3. Send `COMMIT`, and kill one of the tenant's standbys 50 ms later.

The COMMIT gets `STREAM_EXPIRED`, though the writer and storage are well, and the guarantees say that a dead standby holds up no
commit. Without the kill it commits, and so does a transaction of 300 kB with the kill.

## Cause

A large change is uploaded before it enters the log. To replace the standby, the writer claims the next lease number, and
storage then refuses its uploads that carry the old one. The builder of files gives up, and the request is abandoned with
its transaction.
