package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
)

const (
	// The attempts that wait for silent workers search for successors about crowdGap apart, within maxSpread.
	crowdGap  = 2 * time.Millisecond
	maxSpread = time.Second
	// newsEvery is how often one's success has all the others look again.
	newsEvery = 100 * time.Millisecond
)

// A crowd is the attempts that wait for silent workers. When one worker holds thousands, they would all
// search at once, and then all go on at once, and keep other tenants' requests from the cores.
type crowd struct {
	pace.Line // of those that go on, the oldest request first
	resting   atomic.Int64

	mu     sync.Mutex
	news   chan struct{} // closed when an attempt has found a better place; nil while none waits for that
	newsAt time.Time
}

// rest waits before an attempt's next search: for longer in a larger crowd, unless another's search succeeds.
// It reports false if ctx ends first.
func (c *crowd) rest(ctx context.Context, deadline time.Time) bool {
	timer := time.NewTimer(spread(c.resting.Add(1)-1, time.Until(deadline)))
	defer c.resting.Add(-1)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-c.nextNews():
		c.Wait(deadline)
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (c *crowd) nextNews() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.news == nil {
		c.news = make(chan struct{})
	}
	return c.news
}

// announce says that a search has found a better place for its request.
func (c *crowd) announce() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.news != nil && time.Since(c.newsAt) >= newsEvery {
		close(c.news)
		c.news, c.newsAt = nil, time.Now()
	}
}

// spread returns the time over which so many waiting attempts take a step, given the time that they have left.
func spread(attempts int64, left time.Duration) time.Duration {
	return max(0, min(time.Duration(attempts)*crowdGap, maxSpread, left))
}
