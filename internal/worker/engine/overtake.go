package engine

import (
	"errors"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/fair"
)

// A small commit may borrow the turn from a transaction that has only read, between two of its requests. It commits
// only if that one's queries give the same answers on top of it. Otherwise it is dropped, and waits as usual.

var errWouldBeNoticed = errors.New("the transaction that has the turn could tell")

// reservesOnly says whether a BEGIN IMMEDIATE may begin as a deferred transaction that has the turn in reserve.
func (r *run) reservesOnly(kind sqltext.Kind, sql []byte) bool {
	return kind == sqltext.BeginWrite && r.turn == writing && r.plan.Open() && r.plan.FirstRead != nil && !r.state.Inside() &&
		sqltext.ModeOf(sql) != sqltext.Exclusive
}

// lender returns the stream that has the turn in reserve, locked, or nil.
func (d *Database) lender() *stream {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.streams {
		if s.mu.TryLock() {
			if s.turn == reserved && s.tx.transcript != nil && !s.conn.Private() {
				return s
			}
			s.mu.Unlock()
		}
	}
	return nil
}

func (r *run) overtakeOrQueue(dst []byte) (reply, error) {
	if r.right() == fair.Pass && r.stream == nil && !r.req.triedToOvertake {
		if r.lender = r.db.lender(); r.lender != nil {
			defer r.lender.mu.Unlock()
			r.turn, r.borrowed, r.req.triedToOvertake = writing, true, true
			out, err := r.proceed(dst)
			if errors.Is(err, errWouldBeNoticed) {
				err = &restartError{r.req.bodyMemory}
			}
			return out, err
		}
	}
	return r.queue(dst)
}

// askLender runs the lender's queries again, on top of this run's draft.
func (r *run) askLender() error {
	if r.lender == nil {
		return nil
	}
	again := r.db.newRun(r.ctx, &Request{onlyLooks: true})
	defer again.free()
	again.turn, again.borrowed = writing, true
	defer again.release(r.db)
	return again.metered(func() error {
		culprit, err := again.rerun(r.lender.tx.transcript)
		if err != nil || again.rewind() != nil || culprit != 0 {
			return errWouldBeNoticed
		}
		r.lender.tx.overtaken = true
		return nil
	})
}
