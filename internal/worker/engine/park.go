package engine

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"paddock/internal/base/call"
)

// needsWriter says whether the stream has state that outlasts a transaction, and that no baton can carry.
func (r *run) needsWriter() bool {
	return r.conn != nil && r.conn.Private() || r.stored.size() > maxBatonSQL
}

// held says whether the writer keeps the stream until its next request.
func (r *run) held() bool {
	return !r.closed && !r.gone && (r.open() || r.needsWriter() || r.owesRepeat())
}

// owesRepeat says whether the request's writes have ended their transaction outside the turn. They leave no
// receipt there, so only the stream can give a resend the same answer.
func (r *run) owesRepeat() bool {
	return r.state.Lost() && r.stream != nil && r.plan.Drafts && r.turn != writing
}

func (r *run) holdIfNeeded() (err error) {
	if !r.held() {
		return nil
	}
	// A new stream's baton would reach nobody. An older stream's client has one, and may send the request again.
	if r.stream == nil && call.Gone(r.ctx, r.req.Client) {
		return context.Canceled
	}
	if r.conn != nil {
		if err := r.countMemory(); err != nil {
			return fmt.Errorf("%w: %w", ErrOverloaded, err)
		}
	}
	if err := r.keepStream(); err != nil {
		return err
	}
	if r.stream == nil {
		r.stream, err = r.db.newStream(r.req, r.opener())
	}
	return err
}

// nextBaton returns the baton for the stream as it is now, or nil if it is closed.
func (r *run) nextBaton() []byte {
	if r.closed {
		return nil
	}
	return r.batonOf(r.state.Inside(), r.held())
}

func (r *run) batonOf(inTransaction, held bool) []byte {
	b := baton{tenant: r.db.id, inTransaction: inTransaction, lost: r.state.Lost(), session: r.session}
	b.needsWriter = r.gone || r.needsWriter()
	b.turnless, b.concluded = r.turn != writing, r.concluded && b.lost
	if b.lost || r.gone {
		b.cause = r.cause
	}
	if !inTransaction {
		b.dump = r.dump
	}
	if held {
		b.stream, b.seq = r.stream.id, r.stream.seq+1
	}
	if r.stored.size() <= maxBatonSQL {
		b.stored = r.stored
	}
	return r.engine.batons.encode(&r.batons, r.db.name, &b)
}

// leave gives up what the stream doesn't need until its next request.
func (r *run) leave() {
	d, s := r.db, r.stream
	if r.reading {
		d.reads.Leave()
	}
	if s == nil {
		r.release(d)
		return
	}
	defer s.mu.Unlock()
	s.sending.Store(false)
	r.park(s, r.held() || r.lingers && r.linger(), r.engine.now())
}

// linger keeps nothing of a stream but its answer, if there is room for that. Its request has written and
// then undone that, or closed it, and left no receipt for a resend. No later baton names it.
func (r *run) linger() bool {
	r.release(r.db)
	r.stored, r.stream.stored = r.stored[:0], nil
	r.db.mu.Lock()
	r.stream.opener = nil
	r.db.mu.Unlock()
	return r.stream.last.answer != nil && r.keepStream() == nil
}

// park hands the holdings back to a locked stream, whose client was last heard at the given time.
// Unless it is to be held, that ends it.
func (r *run) park(s *stream, held bool, lastAt time.Duration) {
	d := r.db
	if !held {
		s.holdings = r.holdings
		d.endStream(s)
		return
	}
	r.shed()
	repeatOnly := r.lingers || r.owesRepeat() && !r.open() && !r.needsWriter()
	if repeatOnly && r.conn == nil && r.kept != nil {
		r.kept.Force(int64(r.stored.size() + len(s.last.answer)))
	}
	s.holdings, s.session = r.holdings, r.session
	d.mu.Lock()
	s.status = status{lastAt: lastAt, inTransaction: r.open(), writing: r.turn == writing, repeatOnly: repeatOnly}
	if repeatOnly {
		d.limitRepeats()
	}
	d.mu.Unlock()
	d.police(s)
	if d.engine.crowds(s) {
		s.timer.Reset(0) // so that this request doesn't wait for the disk
	}
}

// limitRepeats has all but the latest streams end that are held only for a resend. The caller holds d.mu.
func (d *Database) limitRepeats() {
	held := slices.DeleteFunc(slices.Collect(maps.Values(d.streams)), func(s *stream) bool { return !s.repeatOnly })
	slices.SortFunc(held, func(a, b *stream) int { return cmp.Compare(a.lastAt, b.lastAt) })
	for _, s := range held[:max(len(held)-maxRepeats, 0)] {
		s.surplus.Store(true)
		s.timer.Reset(0)
	}
}

// shed keeps only the holdings that a held stream's state depends on.
func (r *run) shed() {
	if r.plan.habit != 0 && r.open() {
		r.tx.habit = r.plan.habit
	}
	if t := r.tx.transcript; t != nil && !r.state.TriedToWrite() && t.full(r.limits) {
		r.tx.makeOrdinary(r.db)
	}
	switch {
	case r.tx.keepsTurn, r.conn != nil && r.conn.Writing() && r.snapshot == nil:
	case !r.hasRead():
		r.dropSnapshot()
		r.leaveTurn(r.db)
		if r.conn != nil && !r.conn.InTransaction() && !r.conn.Private() {
			r.dropConn(r.db)
		}
	case r.state.ReadOnly() || r.tx.concurrent() || !r.snapshot.Current():
		r.leaveTurn(r.db)
	default:
		r.turn = min(r.turn, reserved)
	}
}
