# One tenant's sort fills its worker's disk, and the worker exits

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- One tenant gets at most half a pool, and every request within the limits gets its turn. A slow client holds no memory.
- Each limit fails with its name and value: database 10 GB (`SQLITE_FULL`), request 32 MiB (413), result 32 MiB (`RESPONSE_TOO_LARGE`), transaction 2 GiB (`TRANSACTION_TOO_LARGE`), SQL 30 s (`SQL_TIMEOUT`), memory 256 MiB (`SQLITE_NOMEM`).

## How it showed

Workers have disks of 1 GiB, and size themselves. A read-only token opens a cursor with an `ORDER BY` over 1 GB of rows, and reads 1 MB a second. Two neighbours write. Within 20 s the writer exits with "write the log ...: no space left on device", and neighbours' connections break. 3 runs of 3. The control has no `ORDER BY`.

## Cause

Temporary files are bounded only by each tenant's `transaction_bytes`, 2 GiB (internal/worker/engine/sqlite/scratch.go). The worker's budget of disk (internal/worker/budget.go, `share`) has no part for them, and the log reserves nothing (replication/wal/segments.go). A larger disk takes more such tenants.

## A right result

The sort is refused or waits, and the log keeps its room.

## Of the same kind

Temporary tables; the rollback journal, which nothing counts; uploads of imports (pages/sqlitefile/receive.go). A sort larger than the disk gets 503, with the worker's own path in it.

## The fix

Every temporary file, and the spill file, [claims its room](../full-disks.md) before it grows. A statement that the disk can't spare gets `SQLITE_FULL`, and errors no longer have the worker's paths.
`TestASortThatWouldFillTheDiskIsRefused` shows it. The cost: one tenant's sorts get at most half of what is free, and there is a `statfs` or two for each MiB of them.
