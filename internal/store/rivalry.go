package store

import (
	"bytes"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

// A rivalry says when a mover may undo someone else's claim of the map. That one may be reading a distant group's copy (M4),
// and nothing says how long that takes. So each claim that is undone doubles the next one's turn, until the map has changed.
type rivalry struct {
	head  lease.Head // that was last found claimed
	since time.Time
	turn  time.Duration
}

func (r *rivalry) outwaited(claimed lease.Head, now time.Time) bool {
	if r.turn == 0 || !bytes.Equal(claimed.Settings, r.head.Settings) {
		*r = rivalry{claimed, now, timing.RivalTurn}
	} else if claimed.Version != r.head.Version {
		r.head, r.since = claimed, now
	}
	if now.Sub(r.since) < r.turn {
		return false
	}
	r.turn = min(2*r.turn, movePatience)
	return true
}
