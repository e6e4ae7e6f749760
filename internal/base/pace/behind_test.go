package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkKeepsItsPlaceUntilItHasHadACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, span, stall = 8, 4 * time.Millisecond, 2 * time.Second
		began := time.Now()
		g := NewGate(Config{Limits: Fixed(size), Span: span, LongSpan: 10 * span, Behind: func() time.Duration {
			if waited := time.Since(began); waited < stall {
				return waited
			}
			return 0
		}})
		admitted, _ := crowd(g, "tenant", 100, 1)
		if time.Sleep(stall - span); admitted.Load() != size {
			t.Errorf("%d went in while the first waited for a core", admitted.Load())
		}
		if time.Sleep(25 * span); admitted.Load() < 2*size {
			t.Errorf("only %d went in, though the first now wait for something of their own", admitted.Load())
		}
		time.Sleep(MaxWait)
	})
}

func TestBlockingWorkOverfillsAGateOnlyAsFarAsItMay(t *testing.T) {
	for overfill, want := range map[float64]int{0: 4, 1: 8} {
		g := NewGate(Config{Limits: Fixed(4), Overfill: overfill})
		for i := range 20 {
			g.Queue(Work{Blocking: i >= 10}, func(Turn, bool) {})
		}
		if g.UnderWay() != want {
			t.Errorf("with an overfill of %v, %d are under way", overfill, g.UnderWay())
		}
	}
}
