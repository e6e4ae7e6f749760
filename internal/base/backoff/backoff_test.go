package backoff

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestPausesDoubleUpToTheLast(t *testing.T) {
	p, random := Policy{First: 10 * time.Millisecond, Last: 300 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	for failures, most := range map[int]time.Duration{1: 10, 2: 20, 5: 160, 6: 300, 1 << 30: 300} {
		most *= time.Millisecond
		for range 100 {
			if got := p.Draw(failures, random.Int64N); got < most/2 || got > most {
				t.Fatalf("after %d failures: %v, want %v to %v", failures, got, most/2, most)
			}
		}
	}
}

func TestTriesEndWithTheBudgetOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := Policy{First: time.Millisecond, Last: time.Second, Budget: time.Minute}
		for _, limit := range []time.Duration{0, 10 * time.Second, time.Hour} {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			began, last := time.Now(), time.Duration(-1)
			for range p.Tries(ctx) {
				last = time.Since(began)
			}
			cancel()
			if end := min(limit, p.Budget); last > end || last < max(end-p.Last, 0) {
				t.Errorf("with a context of %v, the last try came after %v", limit, last)
			}
		}
	})
}
