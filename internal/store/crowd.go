package store

import (
	"context"
	"sync/atomic"
	"time"

	"paddock/internal/base/pace"
)

// crowdLasts is for how long two writes that overlap show that more are coming.
const crowdLasts = 100 * time.Millisecond

// A crowd tells whether a client's writes come in numbers, as when many tenants wake, fail over or go to sleep. An fsync, with the
// messages around it, costs far more than the write. So in a crowd, writes are unhurried: each waits a moment to share one.
type crowd struct {
	running atomic.Int64
	until   atomic.Int64 // a time.Duration
}

// enter counts a write until leave. One that an open tenant or an operator waits for is never unhurried.
func (c *crowd) enter(ctx context.Context, now time.Duration) (unhurried bool) {
	if c.running.Add(1) > 1 {
		c.until.Store(int64(now + crowdLasts))
	}
	return pace.RankOf(ctx) < pace.Open && int64(now) < c.until.Load()
}

func (c *crowd) leave() { c.running.Add(-1) }
