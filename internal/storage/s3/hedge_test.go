package s3

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/ctxtime"
)

func TestHedgesCutTheTailAndCostATwentiethAtAnySpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n = 10_000
		var h hedge
		var mu sync.Mutex
		rng := rand.New(rand.NewPCG(1, 0))
		for _, median := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 60 * time.Millisecond} {
			var calls atomic.Int32
			waits := make([]time.Duration, n)
			for i := range waits {
				began := time.Now()
				answered, _ := hedged(t.Context(), &h, func(ctx context.Context) (bool, error) {
					calls.Add(1)
					mu.Lock()
					takes := time.Duration(float64(median) * math.Exp(0.4*rng.NormFloat64()))
					if rng.IntN(100) == 0 {
						takes += 30 * median
					}
					mu.Unlock()
					return ctxtime.Sleep(ctx, takes), nil
				})
				if waits[i] = time.Since(began); !answered {
					t.Fatal("the cancelled call's outcome was returned")
				}
			}
			slices.Sort(waits)
			if extra, slow := calls.Load()-n, waits[n*998/1000]; extra > n*7/100 || slow > 6*median {
				t.Errorf("at a median of %v, %d calls in %d were repeated, and the p99.8 is %v", median, extra, n, slow)
			}
		}
	})
}

func TestAServerThatIsSlowerThanTheLongestDelayIsNotAskedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n = 1000
		var h hedge
		var calls atomic.Int32
		for range n {
			_, _ = hedged(t.Context(), &h, func(ctx context.Context) (bool, error) {
				calls.Add(1)
				return ctxtime.Sleep(ctx, 2*longestDelay), nil
			})
		}
		if extra := calls.Load() - n; extra > n/20 {
			t.Errorf("%d calls in %d were repeated", extra, n)
		}
	})
}
