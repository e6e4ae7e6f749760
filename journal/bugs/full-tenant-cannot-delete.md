# A tenant at its size limit can't delete rows that have a full-text index

Status: fixed
Area: sql
Severity: refusal

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A tenant over its size can still delete and vacuum. A limit left out returns to its default.

## How it showed

A table has an FTS5 index, kept by the usual triggers. With `database_bytes` at 2,000,000, rows are inserted until `SQLITE_FULL`. Deleting a tenth of them, half of them, or all (`DELETE FROM notes`) then fails with `SQLITE_FULL`, whose advice is "delete data or raise the limit". All 2,047 rows stay. 3 runs of 3. Without the index the deletes succeed.

FTS5 tables with their own content fail alike, and so does a tenant whose limit was lowered. Deleting one row alone succeeded.

## Cause

internal/worker/engine/sqlite/vfs.go refuses any growth of the file at the limit. FTS5 records a deletion by writing new segments, and so needs new pages before it frees old ones.

## A right result

The deletes succeed. They may need some room beyond the limit.

## Of the same kind

A delete whose trigger writes a row to a log; not run.

## The fix

A transaction whose only writes are `DELETE` and `DROP` may grow the file to twice the limit. If the limit is lowered below the size, or the tenant opens at over twice its limit, it is twice that size. Past it, the error names the ceiling.

A ceiling that followed the size at the start of each transaction would let a trigger on `DELETE` double the file without end. Asking that a deletion leave fewer pages in use fails for FTS5, whose index grows first.

It costs a tenant up to twice its limit in storage. The size at which a limit was lowered is not stored. So a tenant that is over twice its limit gets new room each time it opens, and one that is just under that has little after it has slept.

`TestFullDatabaseCanDeleteWhatNeedsRoom` and `TestDeletionsGetOnlySoMuchRoom` show it.
