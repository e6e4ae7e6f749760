# One worker's wrong clock misdates commits, so a restore to a time gives wrong data

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- No single wrong clock misdates a commit or expires history. Commit times never go down.

## How it showed

There are three machines: two workers and a coordinator. Both workers stop. One returns first, with its clock an hour ahead, and commits `second`. Its clock is put right and the other worker returns. Six seconds later `third` is acknowledged. A restore to 2 s after that succeeds, and gives `first`. Seen in 4 of 4 runs. In the control the clock is right, and it gives `third`.

## Cause

With only one other machine answering, the vote is a tie, and a worker that has just started takes the later time (internal/base/clock/clock.go). Commit times never go down (internal/worker/pages/seal.go), so all the tenant's commits of the next hour get that future time too.

## A right result

A time that two machines disagree on doesn't date history. A restore to a time has every commit acknowledged by then, or is refused.

## Of the same kind

From the code: a worker with a right clock that starts beside one that is ahead follows it. One that hears nobody uses its own (clock.go).

The expected failure [`one_wrong_clock_misdates_history.py`](../../openbugs/cases/one_wrong_clock_misdates_history.py) shows it.
