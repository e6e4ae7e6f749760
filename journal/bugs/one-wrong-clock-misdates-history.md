# One worker's wrong clock misdates commits, so a restore to a time gives wrong data

Status: fixed
Area: tenants
Severity: wrong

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

## The fix

No choice in a tie is right: the earlier time misdates as badly when the wrong clock is behind. So a date now has two ends, `clock.Date`, which are the same unless the vote left it in doubt.
A worker that has heard nobody knows neither end. Only the earlier end is kept from going down, so the next commit with an agreed time is exact again.

- A time resolves to the last commit that may be before it. If that one may also be after it, the call gets `OUT_OF_RANGE` and names the txid.
- History expires by the later end. A checkpoint, or the janitor, bounds an open end by the present.
- Two things break a tie: the monotonic clock, for an hour after the time was last agreed, and the tenant's own last date, if one clock is before it.
- A deletion that a worker records before it has heard anybody has no date, until the janitor gives it one. A clock that was behind used to shorten its retention.
- A vote ignores answers that took over 500 ms. A worker that was paused during one would have taken every other clock for slow.

Waiting for agreement before a commit was rejected: one wrong clock and one dead machine would have stopped all writes. A worker that has heard nobody waits up to 2 s, once, before it opens a tenant,
since otherwise a power cut with right clocks could leave commits in doubt.

It costs three new versions of formats, written only for a date in doubt, and refusals of times near such commits. With two machines whose clocks stay over a second apart, that is every commit.

Dates that 0.2.0 got wrong stay wrong. A time before one is refused while that date is still in the future, and after that nothing shows it. The same holds on a cluster of one machine.

`TestADateHoldsTheRightTimeWhateverOneClockDoes`, `TestOneWrongClockGivesTheRightPastOrARefusal` and `TestADriftingClockDoesNotBreakTiesForEver` show it.
