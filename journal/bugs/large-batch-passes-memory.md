# One batch within `request_bytes` takes a worker far past `--memory`

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- From 512 MB up, resident memory stays within `--memory`, apart from open tenants and an import's check.
- Each limit fails with its name and value: database 10 GB (`SQLITE_FULL`), request 32 MiB (413), result 32 MiB (`RESPONSE_TOO_LARGE`), transaction 2 GiB (`TRANSACTION_TOO_LARGE`), SQL 30 s (`SQL_TIMEOUT`), memory 256 MiB (`SQLITE_NOMEM`).

## How it showed

An idle worker has `--memory 512MB`. One request of 31 MiB, a batch of ordinary 100-row INSERTs with short arguments, takes it to 603 to 624 MB. A pipeline of 720,000 `SELECT 1` takes it to 859 to 873 MB, and its answer has 127 MB. 4 runs of 4. In a container of that size, the worker dies with all its tenants. The control, 31 MiB of long values, peaks at 164 MB.

## Cause

A body is charged four times its size (internal/worker/engine/memory.go). But decoding appends 72 bytes for each argument and 112 for each step, and earlier steps keep every outgrown array alive (internal/base/hrana/decode.go). That is ten to twenty times the body. Past `result_bytes`, each further statement still adds an error to the answer (engine/requests.go), which nothing claims.

## A right result

Memory stays within the limit. The request succeeds, waits or is clearly refused.

## Of the same kind

`hrana.Abort` decodes a whole refused body with no claim, in workers and in the proxy.

## Fix

A body over 64 KiB is measured before it is decoded (`hrana.Memory`). The writer claims that size, and each list is made once. A body whose lists exceed the worker's
allowance for a statement, at least 128 MB, gets 413. The answer is claimed as it grows, with a batch's errors counted in it. Once those run 8 MiB past `result_bytes`, the whole request gets 413 and nothing is applied.
`Abort` drops the arguments, and treats a body of over about 100,000 statements as unread.

The first idea was a limit on a request's statements. None was needed: no request that used to succeed whole is refused at `--memory` of 1 GB or more.

The two requests now peak at 235 MB (200) and 373 MB (413).

**Cost.** A body over 64 KiB is scanned twice more. On a worker of 512 MB, a request may have about 1.7 million arguments or 700,000 statements.

**Tests.** `TestDecodingTakesNoMoreThanWasMeasured`, `TestRefusingALargeBodyTakesLittleMemory`, `TestARequestWhoseErrorsOutgrowItsAnswerIsRefusedWhole`, `TestABodyThatCanNeverBeDecodedIsRefusedByName`.
