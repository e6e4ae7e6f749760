package replication

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/lease"
)

// Then is [Tenure.Await] with no goroutine to park and wake. It calls done once, perhaps before it
// returns. done runs on whichever goroutine learns the outcome, so it must not block.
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
	outcome error
	reply   errand
}

var holds sync.Pool

func newHold() *hold {
	h := new(hold)
	h.timer = time.AfterFunc(time.Hour, func() { h.done(context.DeadlineExceeded) })
	h.reply.run = func() {
		done, err := h.done, h.outcome
		if h.timer.Stop() {
			h.tenure, h.done = nil, nil
			holds.Put(h)
			done(err)
		}
	}
	settled := func(err error) {
		h.outcome = err
		h.tenure.replicator.afterwards(&h.reply)
	}
	h.begin = func() {
		t := h.tenure // h may be in use again once Await returns
		t.core.Await(h.txid, h.confirm, settled)
		t.replicator.armNudge()
	}
	return h
}
