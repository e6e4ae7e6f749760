# A transaction that outgrows the spill file crawls, passes `--memory`, and gets its neighbours refused

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- From 512 MB up, resident memory stays within `--memory`, apart from open tenants and an import's check.
- One tenant gets at most half a pool, and every request within the limits gets its turn. A slow client holds no memory.

## How it showed

With `--memory 512MB --cache-disk 256MB`, a tenant inserts 600 MB in one transaction, well within `transaction_bytes`. After 390 MB, each 4 MB takes 2 to 5 s, where it took some milliseconds. After about 80 s of that it gets `OVERLOADED`, which invites a retry that can never succeed. The writer peaks at 513 to 530 MB, in 3 runs of 3. In two, neighbours' small writes got 429 too. The control commits the same rows in 150 transactions, in 12 s and 248 MB.

## Cause

Unsaved pages have no share for each tenant. Once the spill file is full, every page that is written scans 4,096 frames in vain (internal/worker/pages/evict.go). The arena then grows to twice its budget (pages/arena.go), before everybody gets `ErrFull` (pages/version.go).

## A right result

A prompt refusal that names the limit, for that tenant alone.

## Of the same kind

`VACUUM`, `ALTER COLUMN` and migrations of a database that large.

The expected failure [`open_transaction_refuses_neighbours.py`](../../openbugs/cases/open_transaction_refuses_neighbours.py) shows it.
