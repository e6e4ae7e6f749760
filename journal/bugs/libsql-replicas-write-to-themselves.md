# A replica of libSQL reports a write that the tenant never gets

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it by sending all kinds of statements through a replica. No release has it.
`executeMultiple("PRAGMA journal_mode=WAL; INSERT INTO t VALUES(1)")` succeeded, and the replica had the row, but the tenant didn't. Later syncs failed with `WalConflict`. A lone `ANALYZE` or `VACUUM` broke the replica too.

**Cause** libSQL runs a whole script on the local file if its parser can't classify one of the statements. The server hears nothing.

**The fix** The first page that libSQL gets has the write version 3, so SQLite takes the file for read-only. Frames and checkpoints go beneath that check, and so do temporary tables. Such a script now fails with `SQLITE_READONLY`.
So does a write under `offline: true`, which used to succeed, and be refused only at the next sync. That error can't say why, so the manual does.

A first version locked only the first page's last frame in an answer. A replica that had crashed then found other bytes in an earlier frame, which an existing test noticed.
`TestAWriteThatLibSQLKeepsToItselfFails` shows the bug.
