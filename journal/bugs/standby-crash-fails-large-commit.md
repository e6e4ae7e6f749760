# The death of a standby failed a large commit

Status: fixed
Area: replication
Severity: refusal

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

## Fix

When storage refuses a file, the builder asks the tenure to renew. The writer then doubts its lease (C6), and the file is sent again once the number has risen. That covers the
writer's own claim, and also a rival's that came to nothing, for commits, restores and checkpoints alike. To retry only if the number had already risen would miss the moment between storage
granting the claim and the writer hearing so. The cost is that a writer that really is superseded fails such a request when it stops, or after 5 s, where it did so at once.

## Test

`TestALargeCommitOutlastsItsWritersOwnNextLease` in `worker/tenant`.
