# Whose clock says that history has expired

## The problem

The protocol trusts no clock, but expiry did. A worker whose clock ran 30 days ahead for 12 s was the janitor, found every cold
tenant due, and deleted its history. The other direction is as bad: a writer that is 30 days behind dates new commits so that
a right clock expires them at once. And since commit times never go down, one commit dated ahead makes every later restore by time wrong.

## Options

1. **Refuse jumps.** Compare the wall clock with the monotonic one. That misses a machine that starts with a wrong clock.
2. **Have storage confirm each expiry.** It guards expiry, but not the dates, and S3 would need a second mechanism.
3. **A vote.** Chosen. Every 2 s a worker asks up to four nodes of any role, one for each failure domain, and takes the median
   with its own. It keeps its own clock if that is within a millisecond, allowing for the answers' round trips. At first it allowed
   [a second](bugs/slightly-fast-clock-misdates-commits.md).

The outcome has two readings, because the two mistakes differ. A date that is too late keeps things longer, so `Now` always has an
answer, and runs on the monotonic clock between votes. A time that is too late destroys, so `Passed` needs two machines,
and stands still without them. With only two machines that disagree, `Passed` is the earlier, and `Now` keeps its course.

## Limits

A cluster on one machine has one clock, however many nodes vote. `Now` may be wrong in a tie, or before any node answers, so commits
have [dates with two ends](bugs/one-wrong-clock-misdates-history.md) instead.
