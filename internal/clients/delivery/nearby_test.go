package delivery

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRequestsWithNoRouteSpreadOverTheNearWorkers(t *testing.T) {
	const requests, unmeasured = 6000, 0
	for name, c := range map[string]struct {
		micros []time.Duration
		least  []int // of the requests, for each worker
	}{
		"three zones":  {[]time.Duration{100, 150, 1100, 1100, 1200, 1000}, []int{2700, 2700}},
		"one zone":     {[]time.Duration{100, 300, 200}, []int{1800, 1800, 1800}},
		"few measured": {[]time.Duration{1100, unmeasured, unmeasured}, []int{1800, 1800, 1800}},
	} {
		dice, got := rand.New(rand.NewPCG(1, 1)), make([]int, len(c.micros))
		draw := func() int { return dice.IntN(len(c.micros)) }
		for range requests {
			got[nearest(draw(), draw, func(w int) (time.Duration, bool) { return c.micros[w] * time.Microsecond, c.micros[w] != unmeasured })]++
		}
		for w, least := range c.least {
			if got[w] < least {
				t.Errorf("with %s, the workers got %v", name, got)
			}
		}
	}
}
