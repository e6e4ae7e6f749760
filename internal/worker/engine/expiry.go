package engine

import (
	"time"

	"paddock/internal/base/txn"
)

// How long a held stream may be silent.
const (
	transactionIdle = 60 * time.Second // in any transaction
	streamIdle      = 5 * time.Minute

	// A deferred transaction that has only read keeps the turn, in case it writes next. While others
	// wait, it loses the turn after this much silence, or this long in all, and reads on without it.
	reservedIdle  = 250 * time.Millisecond
	reservedTotal = time.Second
)

// checkAll has every stream checked as soon as it is between requests.
func (t *streamTable) checkAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.held {
		go t.check(s)
	}
}

func (t *streamTable) check(s *stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gone {
		t.police(s)
	}
	if t.db.engine.crowds(s) {
		t.db.engine.spillAnswer(s)
	}
}

// police applies the idle rules to a locked stream, and sets the time to apply them again.
func (t *streamTable) police(s *stream) {
	d, held := t.db, &s.session
	if s.lent != nil && !d.closed.Load() {
		t.policeLoan(s)
		return
	}
	now := d.engine.now()
	idle, limit := now-s.lastAt, streamIdle
	if s.inTransaction {
		limit = transactionIdle
	}
	blocks := held.turn != noTurn && d.turn.Contended()
	evicted := held.turn != noTurn && d.evicting.Load()
	if held.turn == reserved && (evicted || blocks && (idle >= reservedIdle || now-held.turnAt >= reservedTotal)) {
		held.leaveTurn()
	}
	stalls := held.turn == writing && blocks && idle >= reservedIdle
	forsaken := held.turn == writing && blocks && idle >= d.abandoned.limit(now)
	if forsaken {
		d.abandoned.add(now)
		d.turn.Abandon(behindAbandoned(d.abandoned.count > 1))
	} else if held.turn != noTurn && !blocks {
		d.abandoned = abandoned{} // nobody is left who waited for those
	}
	switch cancelled := s.cancelled.Swap(false); {
	case d.closed.Load(), held.turn == writing && evicted:
		t.expire(s, txn.ByHandover)
	case idle >= streamIdle:
		t.expire(s, txn.ByIdleness)
	case s.surplus.Swap(false) && s.repeatOnly:
		t.expire(s, txn.UnknownCause) // its baton has the cause
	case idle >= limit:
		d.engine.metrics.expired.Inc()
		t.forfeit(s, txn.BySilence)
	case stalls && s.disowned.Load() && !s.claimed:
		t.expire(s, txn.ByBlocking) // so that a resend of its request begins afresh
	case forsaken, stalls && s.lateCopy:
		d.engine.metrics.expired.Inc()
		t.forfeit(s, txn.ByBlocking)
	case cancelled && s.inTransaction:
		t.forfeit(s, txn.ByOperator)
	case held.turn == noTurn:
		s.timer.Reset(limit - idle)
	default:
		s.timer.Reset(reservedIdle / 5)
	}
}

func (t *streamTable) expire(s *stream, why txn.Cause) {
	t.db.engine.metrics.expired.Inc()
	t.db.engine.causes.add(s, why)
	t.end(s)
}
