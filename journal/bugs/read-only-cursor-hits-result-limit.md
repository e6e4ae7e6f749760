# A cursor that only reads gets RESPONSE_TOO_LARGE if its batch has BEGIN, COMMIT or a PRAGMA

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- A reading cursor has no size limit. A stream that fails never ends cleanly.

## How it showed

With `result_bytes` at 1 MiB, a `/v3/cursor` batch of `BEGIN TRANSACTION READONLY`, a SELECT of 100,000 rows and `COMMIT` returns no row. Its error says "fetch fewer rows, or use a cursor". 3 runs of 3. The SELECT alone streams all 5.8 MB. A plain `BEGIN` or a `PRAGMA` before it fails alike.

## Cause

internal/worker/engine/rows.go streams only if the plan has no statement but queries, since the baton leads the answer.

## A right result

All the rows arrive.

The expected failure [`read_only_cursor_hits_result_limit.py`](../../openbugs/cases/read_only_cursor_hits_result_limit.py) shows it.
