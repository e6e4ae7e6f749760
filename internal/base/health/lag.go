package health

import (
	"slices"
	"time"

	"paddock/internal/base/timing"
)

// On a full or slow link every answer is late. A timeout that took that for a failure would set off resends,
// takeovers and uploads, which keep the link full after its load has gone. So timeouts allow for the lag.

const (
	longestLag = 2 * timing.Silence
	// lagRise is the most that one review adds. The answers that a pause or a cut has held up come all at once.
	lagRise = 400 * time.Millisecond
)

// Lag returns how long the round trips to most nodes now take, or 0 if a healthy network might take that long.
// It goes only by answers that have come, so a node that has failed adds nothing to it.
func (t *Table) Lag() time.Duration { return time.Duration(t.lag.Load()) }

// reviewLag takes the lower median of the latest answers, from two nodes at least, since one may be slow by itself.
func (t *Table) reviewLag(now time.Duration) {
	var trips []time.Duration
	for over := timing.Heartbeat; len(trips) < 2 && over <= longestLag; over *= 2 {
		trips = trips[:0]
		for _, p := range t.peers {
			if now-p.answeredAt <= over {
				trips = append(trips, p.roundTrip)
			}
		}
	}
	lag := t.Lag() * 7 / 8 // a link that is nearly full has a queue one moment, and none the next
	if slices.Sort(trips); len(trips) >= 2 {
		lag = max(lag, min(trips[(len(trips)-1)/2], t.Lag()+lagRise, longestLag))
	}
	if lag <= timing.Probe {
		lag = 0
	}
	t.lag.Store(int64(lag))
}
