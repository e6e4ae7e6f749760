package call

import (
	"context"
	"math/rand/v2"
	"time"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/ctxtime"
)

// Only its time tells an issuer's token from a later one. So whatever ends such tokens stores a cutoff, which is an epoch,
// and those whose time is before it are refused. Every cutoff is drawn here. journal/cutoffs.md has the reasons.

// UnorderedEpochs is the highest epoch that earlier releases draw. Those above it are times.
const UnorderedEpochs = 1 << 52

const (
	epochsPerSecond = uint64(time.Second / time.Microsecond)
	// farAhead is more than right clocks and [EpochAfter] put an epoch ahead of the time.
	farAhead = 60 * epochsPerSecond
	// longestHold covers the rest of a second, and what [EpochAfter] may add.
	longestHold = 2100 * time.Millisecond
)

// EpochAt returns the epoch that stands for a time.
func EpochAt(t time.Time) uint64 { return UnorderedEpochs + uint64(max(t.UnixMicro(), 1)) }

// Cutoff returns an epoch that isn't before this moment, even if one machine's clock is wrong.
func Cutoff(ctx context.Context, c *clock.Clock) (uint64, error) {
	c.AwaitVote(ctx)
	_, most := c.Between()
	if most.IsZero() {
		return 0, Refuse(api.Unavailable, "no other machine has told this worker the time yet, so it can't say which tokens are earlier ones")
	}
	return EpochAt(most), nil
}

// EpochAfter returns the cutoff, or else an epoch just after the last. That is drawn by chance, so that a tenant that has gone back meets none that it had.
func EpochAfter(last, cutoff uint64) uint64 {
	if cutoff > last {
		return cutoff
	}
	return last + 1 + rand.Uint64N(1<<20)
}

// Misdated says whether an epoch is so far ahead of a cutoff that was just drawn that it must have come from a wrong clock.
func Misdated(epoch, cutoff uint64) bool { return epoch > cutoff+farAhead }

// Outwait returns once a token that an issuer makes is after the cutoff, though its time is rounded down to a second.
// It doesn't wait for one that is misdated.
func Outwait(ctx context.Context, c *clock.Clock, cutoff uint64) {
	if cutoff <= UnorderedEpochs {
		return
	}
	second := time.Unix(int64((cutoff-UnorderedEpochs+epochsPerSecond-1)/epochsPerSecond), 0)
	least, _ := c.Between()
	if left := second.Sub(least); left > 0 && left <= longestHold {
		ctxtime.Sleep(ctx, left+2*time.Millisecond) // for which the cluster's time may be ahead of a right clock
	}
}
