package replication

import (
	"context"
	"sync"
	"time"

	"paddock/internal/base/lease"
)

// Vouch tells a proxy whether this worker has a replica open as a standby (R3), once it has stored what the condition names (R5).
// It calls verdict once, which must neither block nor call the replicator.
func (r *Replicator) Vouch(c lease.Condition, verdict func(bool)) {
	met := false
	if c.Stored.TXID == 0 {
		r.do(func() { met = r.node.Vouches(c.Replica) })
	} else if r.do(func() {
		r.node.FinishFor(c, func(err error) { verdict(err == nil) })
		r.armNudge()
	}) {
		return
	}
	verdict(met)
}

// Then is [Tenure.Await] with no goroutine to park and wake. It calls done once, perhaps before it
// returns. done runs on whichever goroutine learns the outcome, so it must not block.
//
// done may get a condition, which must go with the answer to its recipient.
func (t *Tenure) Then(to Recipient, txid lease.TXID, confirm bool, timeout time.Duration, done func(lease.Condition, error)) {
	if t.replicator.closed.Load() {
		done(lease.Condition{}, ErrStopped)
		return
	}
	h, ok := holds.Get().(*hold)
	if !ok {
		h = newHold()
	}
	h.tenure, h.to, h.txid, h.confirm, h.done = t, to, txid, confirm, done
	h.timer.Reset(timeout)
	t.replicator.post(h.begin)
}

// A hold is one call of Then. Every commit needs one, so they are reused with their timers and closures.
type hold struct {
	tenure    *Tenure
	to        Recipient
	txid      lease.TXID
	confirm   bool
	done      func(lease.Condition, error) // for the timer to call, or for whoever stops it
	timer     *time.Timer
	begin     func()
	condition lease.Condition
	outcome   error
	reply     followUp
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
		h.tenure.noteEarliest()
		h.tenure.replicator.afterwards(&h.reply)
	}
	h.begin = func() {
		t := h.tenure // h may be in use again once Hold returns
		t.core.Hold(h.to, h.txid, h.confirm, &h.condition, settled)
		t.replicator.armNudge()
	}
	return h
}
