package admit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/timing"
)

// throttled is a proxy, whose requests are shed soon.
type throttled struct {
	*Guard
	all     sync.WaitGroup
	refused atomic.Int32
	longest atomic.Int64
}

func (c *throttled) send(tenant string, waited time.Duration) {
	start := time.Now().Add(-waited)
	c.all.Add(1)
	req := &call.Request{Tenant: tenant, Op: call.PipelineV2, Throttled: true, Patience: timing.Hold - waited}
	c.Start(context.Background(), req, func(_ call.Answer, err error) {
		defer c.all.Done()
		if err != nil {
			c.refused.Add(1)
		}
		c.longest.Store(max(c.longest.Load(), int64(time.Since(start))))
	})
}

// keepSending sends so many requests a second, a third of them for one tenant.
func (c *throttled) keepSending(rate int, lasts time.Duration) {
	for i := range rate * int(lasts/time.Second) {
		time.Sleep(time.Second / time.Duration(rate))
		c.send(fmt.Sprint(i%3*i), 0)
	}
}

func behindFailure() (*throttled, *network, *atomic.Bool) {
	n, h := new(network), newTestHealth()
	t := NewThrottle(256, h, idleCores)
	return &throttled{Guard: &Guard{Next: n, Throttle: t, Gate: t.Writing}}, n, &h.failed
}

func TestAFailuresBacklogIsServedOldestFirstAndWaitsAtTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n, failed := behindFailure() // it serves 500 a second
		failed.Store(true)
		time.Sleep(timing.GiveUp)
		for i := range 400 {
			c.send(fmt.Sprint(i%3*i), timing.GiveUp)
		}
		c.keepSending(450, 9*time.Second)
		c.all.Wait()
		if longest := time.Duration(c.longest.Load()); c.refused.Load() > 0 || longest > timing.GiveUp+900*time.Millisecond {
			t.Errorf("%d were refused, and one waited %v", c.refused.Load(), longest)
		}
		if n.longest > 200*time.Millisecond {
			t.Errorf("a queue of %v formed beyond the gate", n.longest)
		}
	})
}

func TestAFailureInAFloodDoesNotEndTheShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, failed := behindFailure()
		c.keepSending(2000, 3*time.Second)
		failed.Store(true)
		for second := range 3 { // in which the worker notices
			before := c.refused.Load()
			if c.keepSending(2000, time.Second); c.refused.Load()-before < 1000 {
				t.Errorf("in second %d of the failure it shed %d", second, c.refused.Load()-before)
			}
		}
		c.all.Wait()
	})
}
