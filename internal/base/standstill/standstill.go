// Package standstill gives a worker's first moments after a standstill to the other workers.
//
// A machine that runs for only a moment now and then can never catch up with its clients. But its tenants may be unable
// to fail over until it has answered a fence, and Go can't put one goroutine before the thousands that requests start.
// So whatever can wait asks here first. After a single pause that costs one such moment. journal/sick-workers.md has the figures.
package standstill

import (
	"context"
	"sync/atomic"
	"time"

	"paddock/internal/base/pulse"
)

const (
	// A process has stood still if nothing has looked at the clock for so long.
	least     = 400 * time.Millisecond
	lookEvery = least / 4
	// moment is how long it must then run.
	moment = 30 * time.Millisecond
)

var (
	born    = time.Now()
	process watch
)

// Watch makes [Wait] notice standstills, until ctx ends.
func Watch(ctx context.Context) {
	process.lookedAt.Store(int64(time.Since(born)))
	process.watchers.Add(1)
	defer process.watchers.Add(-1)
	for range pulse.Every(ctx, lookEvery) {
		Wait()
	}
}

// Wait returns how long to put off work that no other worker waits for, and then ask again. That is nearly always 0.
func Wait() time.Duration {
	if process.watchers.Load() == 0 {
		return 0
	}
	return process.look(time.Since(born))
}

// Await sleeps until [Wait] is 0.
func Await() {
	for wait := Wait(); wait > 0; wait = Wait() {
		time.Sleep(wait)
	}
}

type watch struct {
	watchers            atomic.Int32
	lookedAt, heldUntil atomic.Int64
}

func (w *watch) look(now time.Duration) (wait time.Duration) {
	gap := now - time.Duration(w.lookedAt.Load())
	if gap > least {
		w.heldUntil.Store(int64(now + moment))
	}
	if gap > lookEvery/2 { // so that busy cores share the line for reading
		w.lookedAt.Store(int64(now))
	}
	return max(time.Duration(w.heldUntil.Load())-now, 0)
}
