package mux

import (
	"cmp"
	"time"
)

const (
	// leastSamples is how many round trips it takes to tell a distance from a stall.
	leastSamples = 4
	// A span of round trips ends once it has spanSamples, and has lasted for spanLength.
	spanSamples, spanLength = 64, 10 * time.Second
)

// A floor is the shortest round trip of two spans. Load and stolen time only add to a round trip, so that shows which zone a worker is in.
type floor struct {
	earlier, latest time.Duration
	samples         int // in the latest span
	began           time.Duration
}

func (f *floor) add(took, now time.Duration) {
	if f.samples >= spanSamples && now-f.began >= spanLength {
		*f = floor{earlier: f.latest, began: now}
	}
	f.latest, f.samples = min(cmp.Or(f.latest, took), took), f.samples+1
}

func (f *floor) known() bool { return f.earlier != 0 || f.samples >= leastSamples }

func (f *floor) get() time.Duration { return min(cmp.Or(f.earlier, f.latest), f.latest) }
