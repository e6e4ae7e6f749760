# A `COMMIT` that had been applied could fail with `SQLITE_IOERR`

Status: fixed
Area: transactions
Severity: wrong

An independent tester (a model) found it, while trying the change that gives up on a hung disk's temporary files.

**How it showed** A transaction changed a balance and 9 MB of a temporary table. Closing that table's journal hung, or failed with `EIO`. `COMMIT` failed, `ROLLBACK` succeeded, and the balance had changed.
An application that then ran the transaction again applied it twice.

**Cause** SQLite commits the tenant's database first, and then empties the temporary one's journal. Every failure of a scratch file breaks its connection, which makes an error after the commit one of unknown outcome.
But `scratchFile.Truncate` returned the error of closing the file as it was, so it passed for the statement's own. Giving up on a hung disk had added a second way for that call to fail.

**Fix** That error is dropped. The file has no name, and nothing in it is needed, so the `COMMIT` succeeds.

**Test** `TestEmptyingAScratchFileSucceedsThoughClosingItFails`, which fails without the fix.
