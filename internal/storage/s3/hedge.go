package s3

import (
	"cmp"
	"context"
	"sync"
	"time"
)

const (
	largestHedged = 1 << 20 // bytes; a larger read takes long by its size
	// A hedge's delay starts at the first of these, and stays between the others.
	firstDelay, leastDelay, longestDelay = 250 * time.Millisecond, 25 * time.Millisecond, time.Second
)

// A hedge learns how long 19 in 20 calls of one kind take. So about a twentieth are sent twice, or none if that is over longestDelay.
type hedge struct {
	mu      sync.Mutex
	learned time.Duration
}

func (h *hedge) delay() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return cmp.Or(h.learned, firstDelay)
}

// observe moves the delay 19 times as far for a call that outlasted it as for one that didn't.
// It says whether the delay can still follow the server, which is otherwise too slow to be given more work.
func (h *hedge) observe(late bool) (follows bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delay := cmp.Or(h.learned, firstDelay)
	step := -delay / 200
	if late {
		step *= -19
	}
	h.learned = min(max(delay+step, leastDelay), longestDelay)
	return h.learned < longestDelay
}

// hedged makes a call again if it is late, and returns the first outcome. The other is cancelled, but may still be
// running, and may still reach the server.
func hedged[T any](ctx context.Context, h *hedge, call func(context.Context) (T, error)) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, 2)
	run := func() {
		value, err := call(ctx)
		outcomes <- outcome{value, err}
	}
	go run()
	second := time.AfterFunc(h.delay(), func() {
		if h.observe(true) {
			run()
		}
	})
	first := <-outcomes
	if second.Stop() {
		h.observe(false)
	}
	return first.value, first.err
}
