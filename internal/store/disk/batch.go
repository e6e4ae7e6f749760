package disk

import (
	"sync"
	"time"
)

// Linger is how long an unhurried write waits for others to share its fsync.
const Linger = 4 * time.Millisecond

// A batcher does one piece of work for all the items that come within [Linger] of the first.
type batcher[T any] struct {
	mu   sync.Mutex
	open *batch[T]
}

type batch[T any] struct {
	items []T
	done  chan struct{}
	err   error
}

// do returns the result of work that began after the call.
func (b *batcher[T]) do(item T, work func([]T) error) error {
	b.mu.Lock()
	if joined := b.open; joined != nil {
		joined.items = append(joined.items, item)
		b.mu.Unlock()
		<-joined.done
		return joined.err
	}
	own := &batch[T]{items: []T{item}, done: make(chan struct{})}
	b.open = own
	b.mu.Unlock()
	time.Sleep(Linger)
	b.mu.Lock()
	b.open = nil
	b.mu.Unlock()
	own.err = work(own.items)
	close(own.done)
	return own.err
}
