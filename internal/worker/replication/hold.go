package replication

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/lease"
)

// Then is [Tenure.Await] with no goroutine to park and wake. It calls done once, perhaps before it
// returns. done runs on whichever goroutine learns the outcome, so it must not block.
//
// If the answer goes to the worker of that name, done may get a condition, which must go with it (C8).
func (t *Tenure) Then(worker string, txid lease.TXID, confirm bool, timeout time.Duration, done func(lease.Condition, error)) {
	if t.replicator.closed.Load() {
		done(lease.Condition{}, ErrStopped)
		return
	}
	h, ok := holds.Get().(*hold)
	if !ok {
		h = newHold()
	}
	h.tenure, h.worker, h.txid, h.confirm, h.done = t, worker, txid, confirm, done
	h.timer.Reset(timeout)
	t.replicator.post(h.begin)
}

// A hold is one call of Then. Every commit needs one, so they are reused with their timers and closures.
type hold struct {
	tenure    *Tenure
	worker    string
	txid      lease.TXID
	confirm   bool
	done      func(lease.Condition, error) // for the timer to call, or for whoever stops it
	timer     *time.Timer
	begin     func()
	condition lease.Condition
	outcome   error
	reply     errand
}

var holds sync.Pool

func newHold() *hold {
	h := new(hold)
	h.timer = time.AfterFunc(time.Hour, func() { h.done(lease.Condition{}, context.DeadlineExceeded) })
	h.reply.run = func() {
		done, condition, err := h.done, h.condition, h.outcome
		if h.timer.Stop() {
			h.tenure, h.done = nil, nil
			holds.Put(h)
			done(condition, err)
		}
	}
	settled := func(err error) {
		h.outcome = err
		h.tenure.replicator.afterwards(&h.reply)
	}
	h.begin = func() {
		t := h.tenure // h may be in use again once Delegate returns
		t.core.Delegate(h.worker, h.txid, h.confirm, &h.condition, settled)
		t.replicator.armNudge()
	}
	return h
}
