package engine

import (
	"time"

	"paddock/internal/base/timing"
)

const (
	// blockingIdle is how long a transaction may be silent with the write turn, while others wait for it.
	blockingIdle = 5 * time.Second
	// secondIdle takes its place once one has been rolled back for that. Each further one halves it.
	secondIdle = time.Second
)

// abandoned counts the transactions that were rolled back in a row for silently holding up a tenant's writes. A
// client that dies leaves several, and whoever waits behind them all must still get the turn in time.
// It belongs to the turn's holder.
type abandoned struct {
	count int
	since time.Duration // when the first was rolled back
}

// limit returns how long the turn's holder may be silent while others wait.
func (a *abandoned) limit(now time.Duration) time.Duration {
	if a.over(now) {
		return blockingIdle
	}
	return max(secondIdle>>(a.count-1), reservedIdle)
}

// over says whether nobody of the usual patience who was held up by the first can still be waiting.
func (a *abandoned) over(now time.Duration) bool { return a.count == 0 || now-a.since >= timing.Hold }

func (a *abandoned) add(now time.Duration) {
	if a.over(now) {
		*a = abandoned{since: now}
	}
	a.count++
}
