# A neighbour's arguments count against a tenant's `memory_bytes`, so its tiny statements fail

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A tenant's requests touch only its own data.
- Each limit fails with its name and value: database 10 GB (`SQLITE_FULL`), request 32 MiB (413), result 32 MiB (`RESPONSE_TOO_LARGE`), transaction 2 GiB (`TRANSACTION_TOO_LARGE`), SQL 30 s (`SQL_TIMEOUT`), memory 256 MiB (`SQLITE_NOMEM`).

## How it showed

Two tenants on one worker have the same schema. The victim has `memory_bytes` of 4 or 8 MiB. The neighbour stores a file of 900 KB in each of twelve tables. The victim's `INSERT INTO files0 VALUES (NULL, ?)` of a small integer, or its `count(*)`, then gets `SQLITE_NOMEM`: "work on less data at once". 6 rounds of 6, in 3 runs of 3. With files of 9 bytes, never. It wasn't seen with a limit of 12 MiB, and can't happen from 16 MiB up on one connection.

## Cause

A cached statement keeps its last arguments: internal/worker/engine/sqlite/execute.go resets it and never clears them. sharing.go pools a connection of up to 16 MiB. limits.go then puts the next tenant's limit on a heap that the neighbour has filled.

## A right result

What others left in a connection doesn't count.

## Of the same kind

internal/worker/engine/meter.go charges inherited memory to the tenant's total too (not run).

The expected failure [`neighbour_uses_up_memory_limit.py`](../../openbugs/cases/neighbour_uses_up_memory_limit.py) shows it.
