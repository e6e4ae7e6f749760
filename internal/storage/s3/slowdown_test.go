package s3

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
	"golang.org/x/time/rate"

	"paddock/internal/base/pace"
)

func TestACrowdOfHeadsGoesAtTheBucketsRateAndOwnOnesPassIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const crowd, perSecond = 1000, 200
		gate, limiter, start := newHeadGate(), rate.NewLimiter(perSecond, perSecond/10), time.Now()
		var refused atomic.Int64
		request := func(context.Context) error {
			allowed := limiter.Allow()
			if time.Sleep(50 * time.Millisecond); allowed {
				return nil
			}
			refused.Add(1)
			return &smithy.GenericAPIError{Code: "SlowDown"}
		}
		var all sync.WaitGroup
		for range crowd {
			all.Go(func() {
				if err := inTurn(pace.WithRank(t.Context(), pace.Failover), gate, "acme", false, request); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		if err := inTurn(t.Context(), gate, ".cluster", false, request); err != nil || time.Since(start) > 3*time.Second {
			t.Errorf("the cluster's record came after %v: %v", time.Since(start), err)
		}
		all.Wait()
		if took := time.Since(start); took > 7*time.Second || refused.Load() > 3*crowd {
			t.Errorf("they took %v, and %d requests were refused", took, refused.Load())
		}
	})
}
