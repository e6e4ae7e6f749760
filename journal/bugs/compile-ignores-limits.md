# A statement that is slow to compile can't be stopped, and keeps its tenant's write turn

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Each limit fails with its name and value: database 10 GB (`SQLITE_FULL`), request 32 MiB (413), result 32 MiB (`RESPONSE_TOO_LARGE`), transaction 2 GiB (`TRANSACTION_TOO_LARGE`), SQL 30 s (`SQL_TIMEOUT`), memory 256 MiB (`SQLITE_NOMEM`).
- A client's hang-up interrupts its SQL in about a second.

## How it showed

With `sql_time_ms` of 1000, a tenant sends an ORM's bulk update: `UPDATE prices SET cents = CASE id WHEN 0 THEN 0 ... END`, with 200,000 branches, in 4.7 MB. No answer comes. After the client has hung up and the operator has cancelled, the tenant's INSERT still gets 429, and a move hangs. 3 runs of 3. The time is quadratic (4 s for 40,000 branches), so 32 MiB would take over an hour. The control is slow to run instead, and gets `SQL_TIMEOUT` after 1 s.

## Cause

Only `step` is on the leash (internal/worker/engine/sqlite/leash.go). `Prepare` (sqlite/stmt.go) is not, and SQLite calls no progress handler while it factors out constants. `Drain` then waits for the turn without a limit (engine/database.go).

## A right result

`SQL_TIMEOUT` at about the limit, and then the turn is free.

## Of the same kind

`describe`, a read-only token's SELECT (16 at once, each on a core), and views or triggers with such a body. Also `exec` and `query` (sqlite/conn.go).

The expected failure [`compile_ignores_limits.py`](../../openbugs/cases/compile_ignores_limits.py) shows it.
