package replication

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/lease"
)

// Then is [Tenure.Await] with no goroutine to park and wake. It calls done once, perhaps before it
// returns. done may be called with the replicator's mutex held, so it must neither block nor call
// the replicator.
func (t *Tenure) Then(txid lease.TXID, confirm bool, timeout time.Duration, done func(error)) {
	if t.replicator.closed.Load() {
		done(ErrStopped)
		return
	}
	h, ok := holds.Get().(*hold)
	if !ok {
		h = newHold()
	}
	h.tenure, h.txid, h.confirm, h.done = t, txid, confirm, done
	h.timer.Reset(timeout)
	t.replicator.post(h.begin)
}

// A hold is one call of Then. Every commit needs one, so they are reused with their timers and closures.
type hold struct {
	tenure  *Tenure
	txid    lease.TXID
	confirm bool
	done    func(error) // for the timer to call, or for whoever stops it
	timer   *time.Timer
	begin   func()
}

var holds sync.Pool

func newHold() *hold {
	h := new(hold)
	h.timer = time.AfterFunc(time.Hour, func() { h.done(context.DeadlineExceeded) })
	settled := func(err error) {
		if done := h.done; h.timer.Stop() {
			h.tenure, h.done = nil, nil
			holds.Put(h)
			done(err)
		}
	}
	h.begin = func() { h.tenure.core.Await(h.txid, h.confirm, settled) }
	return h
}
