package peer

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
)

const (
	finishPoll = 5 * time.Millisecond
	// arrivalTime is for how long the end of a long reply may still be on its way.
	arrivalTime = 3 * time.Second
)

// Finish waits until the calls of those kinds that this node is handling have had their replies, or ctx ends.
func (t *Transport) Finish(ctx context.Context, kinds ...Kind) {
	var all sync.WaitGroup
	for _, c := range t.connections() {
		for _, k := range kinds {
			if k.lane() == c.link.lane {
				all.Go(func() { c.finish(ctx, k) })
			}
		}
	}
	all.Wait()
}

func (c *conn) finish(ctx context.Context, k Kind) {
	busy, streamed := c.handling(k)
	for busy && ctxtime.Sleep(ctx, finishPoll) {
		busy, streamed = c.handling(k)
	}
	// Closing drops what is queued, here or in the kernel. The peer refuses an empty call only after it has read all that.
	ctx, cancel := context.WithDeadline(ctx, streamed.Add(arrivalTime))
	defer cancel()
	if ctx.Err() == nil {
		_, _ = c.link.t.Call(ctx, c.link.node, k)
	}
}

// handling says whether a call of that kind lacks its reply, and when the last long reply ended.
func (c *conn) handling(k Kind) (busy bool, streamed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause != nil {
		return false, time.Time{}
	}
	for _, r := range c.requests {
		busy = busy || r.kind == k
	}
	return busy, c.streamed
}
