package engine

import (
	"context"
	"fmt"

	"paddock/internal/base/call"
)

// held says whether the stream has state that no baton can carry.
func (r *run) held() bool {
	if r.closed || r.lost {
		return false
	}
	return r.conn != nil && (r.conn.InTransaction() || r.conn.Private()) || r.stored.size() > maxBatonSQL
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
		r.stream, err = r.db.newStream(r.req)
	}
	return err
}

// nextBaton returns the baton for the stream as it is now, or nil if it is closed.
func (r *run) nextBaton() []byte {
	if r.closed {
		return nil
	}
	b := baton{tenant: r.db.id, inTransaction: r.inTransaction(), lost: r.lost, session: r.session}
	b.hasTemp = r.tempLost || r.conn != nil && r.conn.Private()
	if r.held() {
		b.stream, b.seq = r.stream.id, r.stream.seq+1
	} else if r.stored.size() <= maxBatonSQL {
		b.stored = r.stored
	}
	return r.engine.batons.encode(r.db.name, &b)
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
	if !r.held() {
		s.holdings = r.holdings
		d.endStream(s)
		return
	}
	r.shed()
	s.holdings, s.lastAt = r.holdings, r.engine.now()
	d.mu.Lock()
	s.inTransaction = r.inTransaction()
	d.mu.Unlock()
	d.police(s)
}

// shed keeps only the holdings that a held stream's state depends on.
func (r *run) shed() {
	if r.plan.habit != 0 && r.inTransaction() {
		r.tx.habit = r.plan.habit
	}
	if t := r.tx.transcript; t != nil && !r.tx.triedToWrite && t.full(r.limits) {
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
	case r.tx.readOnly || r.tx.concurrent() || !r.snapshot.Current():
		r.leaveTurn(r.db)
	default:
		r.turn = min(r.turn, reserved)
	}
}
