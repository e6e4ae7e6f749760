package protocol

import (
	"slices"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

// A waiter is an answer that is held until txid is committed and round is confirmed, or until all that
// is left of that is its delegate's part.
type waiter struct {
	txid    lease.TXID
	confirm bool
	round   uint64
	done    func(error)

	delegate  *stream
	condition *lease.Condition
}

// A Recipient is whoever has offered to do the last part of an answer's wait. With the zero value, the writer does it all.
type Recipient struct {
	Worker string      // that forwarded the request (C8)
	Offer  lease.Offer // of a proxy (R3), which goes first
	// Statement is set if a read lease may stand in for the confirmation, so that nobody waits for one (H2).
	Statement Statement
}

// Hold is [Tenure.Await] for an answer that goes to a recipient. If a standby's word would do, done may be called
// early, and *condition then says what the recipient must learn from that standby (C8, R4, R5).
func (t *Tenure) Hold(to Recipient, txid lease.TXID, confirm bool, condition *lease.Condition, done func(error)) {
	*condition = lease.Condition{}
	leased := t.leased(to.Statement)
	t.await(waiter{txid: txid, confirm: confirm && !leased, condition: condition, done: done}, to)
}

// Await calls done once txid is committed (C4), or the tenure has stopped. With confirm, it also
// waits for proof, obtained after this call, that no later lease can have served (C5).
func (t *Tenure) Await(txid lease.TXID, confirm bool, done func(error)) {
	t.await(waiter{txid: txid, confirm: confirm, done: done}, Recipient{})
}

// await decides whether the tenure may answer, and then how the answer is proved. Every answer comes this way, whoever finishes it.
func (t *Tenure) await(w waiter, by Recipient) {
	// Whoever follows a cold head or a tombstone fences nobody. So once one is sent, an open replica proves nothing (F3).
	unprovable := t.closing && (by.Offer.Replica == 0 || !fault.Off(fault.R4Closing))
	switch {
	case t.own == nil || w.confirm && unprovable:
		w.done(ErrStopped)
		return
	case len(t.waiters) >= maxWaiting:
		w.done(ErrBacklog)
		return
	}
	if by.Offer.Replica != 0 {
		t.shareWithProxy(&w, by.Offer)
	} else {
		t.shareWithStandby(&w, t.delegate(by.Worker))
	}
	if fault.Off(fault.C4) {
		w.txid = 0
	}
	w.confirm = w.confirm && !fault.Off(fault.C5)
	if t.own.unhurried {
		t.own.unhurried = false
		t.node.env.Disk.Sync()
	}
	t.ask(&w)
	if t.satisfied(w) {
		t.answer(w)
		return
	}
	if len(t.waiters) == 0 {
		t.stuckAt, t.nudged = t.node.now, false
	}
	t.waiters = append(t.waiters, w)
	t.rely()
	if t.needsAll() && t.held() { // no further acknowledgement may come to notice that
		t.advance()
	}
}

// ask sends for what the waiter needs of the standbys, and they wouldn't soon send by themselves.
func (t *Tenure) ask(w *waiter) {
	if min(w.txid, t.own.last()) > max(t.committed, t.expected) && t.settled() && len(t.standbys) > 0 {
		if t.needsAll() {
			t.hurryAll()
		} else if w.delegate == nil {
			t.expected = t.own.last()
			t.probe(t.firstStandby())
		}
	}
	if w.confirm && w.delegate == nil {
		t.asked++
		w.round = t.asked
		t.askConfirmation()
	}
}

func (t *Tenure) satisfied(w waiter) bool {
	if w.delegate != nil { // so the lease has a settled head
		return (w.txid <= t.committed || w.txid <= t.own.synced && (!t.needsAll() || fault.Off(fault.W2Delegated))) && t.node.inTerm()
	}
	return t.served && w.txid <= t.committed && w.round <= t.confirmed && t.node.inTerm()
}

func (t *Tenure) answer(w waiter) {
	if w.delegate != nil {
		t.handOut(w)
	}
	w.done(nil)
}

func (t *Tenure) release() {
	t.waiters = slices.DeleteFunc(t.waiters, func(w waiter) bool {
		if !t.satisfied(w) {
			return false
		}
		t.stuckAt, t.nudged = t.node.now, false
		t.answer(w)
		return true
	})
}
