# Two committed rows get the same AUTOINCREMENT id, when one comes from a concurrent transaction

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- Up to 256 concurrent transactions are serializable in commit order. A conflict is `SQLITE_BUSY`, and applies nothing.

## How it showed

A queue table. A sends `BEGIN CONCURRENT` and an `INSERT … RETURNING id`, and gets 1. Someone sends `PRAGMA optimize`. B inserts a job, also gets 1, commits, and the job is deleted. A's `COMMIT` succeeds, with id 1.

`CREATE TABLE IF NOT EXISTS` or a misspelt statement does as well as the PRAGMA. None is needed if A is the tenant's first concurrent transaction since it opened, and B's is already open. 4 cases of 4, in 3 runs of 3.

## Cause

internal/worker/engine/attach.go forgets open transactions' reserved rowids after any statement of kind `Define`, and transaction.go starts with none. At COMMIT, sqlite/core/chance.go checks only that the rowid is free, and not that the table's counter hasn't handed it out meanwhile.

## A right result

The ids differ, or A gets `SQLITE_BUSY`.

## Of the same kind

A row that was inserted with an explicit id and deleted.

The expected failure [`concurrent_reuses_autoincrement_id.py`](../../openbugs/cases/concurrent_reuses_autoincrement_id.py) shows it.
