# A short SELECT of text with control characters takes a worker past `--memory`, and can fail over its neighbours

Status: fixed
Area: overload
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- From 512 MB up, resident memory stays within `--memory`, apart from open tenants and an import's check.
- A short query passes any number of reports. Waiting isn't counted in `sql_time_ms`.

## How it showed

With `--memory 512MB`, six tenants each select 12 MB of text that holds NULs, as a blob cast to text does. Each gets `RESPONSE_TOO_LARGE`, but the writer peaks at 599 to 651 MB, in 3 runs of 3. In two of them the workers also fell silent for over a second, and an idle neighbour's lease went from 2 to 8 or 10. One query of 33 MB did that too, with the default memory. The control, 12 MB of plain text, peaks at 160 MB.

## Cause

`Row` compares the raw size with the limit, and then encodes the whole row (internal/worker/engine/rows.go). A control character takes six bytes (internal/base/hrana/encode.go), so up to 200 MB are written with no claim. They grow by plain `append`, whose copies Go can't interrupt, so a collection stops the whole worker meanwhile.

## A right result

Encoding stops at `result_bytes`, and its memory is claimed first.

## Of the same kind

Invalid UTF-8 (three bytes for one), column names and error messages.

## Fix

A row's encoded size is worked out first (`hrana.RowBytes`), compared with `result_bytes`, and claimed. Only then is it written, into room that was made for it once.
Column names are measured likewise, and an error's message is cut at 64 KiB. The writer of the six tenants now peaks at 192 MB.

**Cost.** Each text of an answer is scanned twice.

**Tests.** `TestWhatGrowsWhenItIsEscapedIsMeasuredFirst`, `TestAnAnswerIsClaimedBeforeItIsWritten`. The second passed without the fix at first, since the old code did claim, afterwards. It now counts what was allocated.
