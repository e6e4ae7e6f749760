package replication

import (
	"context"
	"sync"

	"paddock/internal/base/parallel"
)

// notices runs callbacks in order on a goroutine of its own, outside the replicator's mutex. Each
// tenure has at most a few waiting, so the queue is bounded by the number of tenures.
type notices struct {
	wake  chan struct{}
	mu    sync.Mutex
	queue []func()
}

func newNotices(ctx context.Context) *notices {
	n := &notices{wake: make(chan struct{}, 1)}
	go n.run(ctx)
	return n
}

func (n *notices) post(fn func()) {
	n.mu.Lock()
	n.queue = append(n.queue, fn)
	n.mu.Unlock()
	parallel.Signal(n.wake)
}

func (n *notices) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		}
		n.mu.Lock()
		queue := n.queue
		n.queue = nil
		n.mu.Unlock()
		for _, fn := range queue {
			fn()
		}
	}
}
