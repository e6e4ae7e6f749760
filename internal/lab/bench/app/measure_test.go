package app

import (
	"testing"
	"time"

	"paddock/internal/lab/load"
)

func TestAStallThatTheWholeRunHidesShowsInItsWorstSpan(t *testing.T) {
	const seconds = 205
	for _, stalled := range []int{0, 57, seconds - 1} {
		reads := make([]load.Second, seconds)
		for i := range reads {
			wait := time.Millisecond
			if i == stalled {
				wait = time.Second
			}
			reads[i].Succeeded.Add(wait)
		}
		r := &load.Recording{Classes: map[string][]load.Second{Reads: reads}}
		whole, got := r.Window(0, seconds).Succeeded.Quantile(0.99), steadiness(r, 0, seconds)[Reads]
		if whole > 2*time.Millisecond || got.Median != 1 || got.Worst != 1000 {
			t.Errorf("with a stall in second %d, the p99 is %v, and by spans %+v", stalled, whole, got)
		}
	}
}
