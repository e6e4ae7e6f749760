package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"paddock/internal/base/buffer"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/base/loop"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/txn"
	"paddock/internal/worker/pages"
)

// The writer's side of a loan. The transaction's stream stays here, with the write turn, and takes no request until
// the loan has ended. So whatever waits for a transaction waits for a loan too.

const (
	// maxOffered is how many requests a transaction may take to get the write turn, and still be lent.
	maxOffered = 3
	// quickSteps is how many requests are repeated without leaving the loop.
	quickSteps = 16
)

// An offered is a transaction's requests so far, all of which have come through one standby that would borrow it.
type offered struct {
	footing
	loan.Transcript
	borrower string
}

// A lending is a loan, from when it is made until its transcript has been run.
type lending struct {
	footing
	stream *stream
	steps  int // that the writer has run
	recall func(loan.Name, <-chan struct{})
	urgent atomic.Bool
	ended  chan struct{}
}

// considerOffer has the request recorded, if its transaction may yet be lent.
func (p *pipeline) considerOffer() {
	var o *offered
	if s := p.exec.stream; s != nil {
		o, s.offered = s.offered, nil
	} else if p.req.Borrower != "" && p.db.streams.lends() {
		o = &offered{footing: footing{terms: p.terms(), clients: p.req.Clients}, borrower: p.req.Borrower}
		_, _ = rand.Read(o.seed[:]) // it never fails
	}
	p.req.tape, p.req.offered = nil, nil
	if o != nil && o.borrower == p.req.Borrower && o.terms == p.terms() && !p.req.Concurrent && p.fitsTape(len(o.Steps)) {
		p.req.tape, p.req.offered = &tape{role: offering, index: len(o.Steps), footing: &o.footing}, o
	}
}

// keepOffered follows that request. A transaction that has read without the turn most likely only reads.
func (p *pipeline) keepOffered(whole bool) {
	x, o := &p.exec, p.req.offered
	if whole && (x.turn != noTurn || !x.hasRead() && len(o.Steps)+1 < maxOffered) && o.Add(p.req.tape.step) {
		x.stream.offered, p.req.stream = o, x.stream
	}
}

func (t *streamTable) lends() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.resumed == nil && t.lender.MayLend()
}

// Lend lends the write turn that a request has just left its transaction with, if that is fit for it (N1). It fills in
// the engine's part of the loan. Unless the borrower is then sent that, the caller must [Database.TakeBack] an empty return.
//
// recall, which must not block, is called at most once. It should ask the borrower for its return until the loan has ended.
func (d *Database) Lend(req *Request, recall func(name loan.Name, ended <-chan struct{})) (_ loan.Loan, lent bool) {
	s, t := req.stream, &d.streams
	if s == nil || !s.mu.TryLock() {
		return loan.Loan{}, false
	}
	defer s.mu.Unlock()
	o, held := s.offered, &s.session
	if s.gone || o == nil || held.turn == noTurn {
		return loan.Loan{}, false
	}
	s.offered = nil
	if uint64(len(o.Steps)) != s.seq || !s.inTransaction || held.snapshot != nil && !held.snapshot.Current() {
		return loan.Loan{}, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.resumed != nil || t.lent != nil || s.cancelled.Load() || d.rowIDs.Reserved() || !t.lender.Lend(loan.Name(s.id), d.engine.now()) {
		return loan.Loan{}, false
	}
	o.now, o.defined, o.awaited = d.engine.cfg.Clock.Now(), t.idPrefix+d.defined.Load(), d.awaited()
	s.lent = &lending{footing: o.footing, stream: s, steps: len(o.Steps), recall: recall, ended: make(chan struct{})}
	t.lent = s.lent
	d.engine.metrics.loans.Inc()
	return loan.Loan{Name: loan.Name(s.id), Terms: o.append(nil), Steps: o.Steps}, true
}

// TakeBack ends a loan, if it stands, and runs what the borrower has answered (N3). The transaction then goes on here.
// After an error it is lost. returned is called first, while the transaction still has the turn.
func (d *Database) TakeBack(r loan.Return, returned func()) (err error) {
	t := &d.streams
	t.mu.Lock()
	l, stood := t.lent, t.lender.Return(r.Name)
	t.mu.Unlock()
	if !stood {
		return nil
	}
	returned()
	if err = d.repeat(l, r.Steps); errors.Is(err, ErrOtherAnswer) {
		t.mu.Lock()
		t.lender.Distrust()
		t.mu.Unlock()
	}
	s := l.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err != nil:
		t.loseLoan(s)
	case !s.gone:
		t.endLoan(s)
		t.police(s)
	}
	return err
}

// repeat runs a transcript to its end, whoever has stopped waiting. Its requests were quick at the borrower, and have been
// answered, so only the time that any transaction may hold up others bounds them.
func (d *Database) repeat(l *lending, steps []loan.Step) error {
	if len(steps) == 0 {
		return nil
	}
	if len(steps) > quickSteps {
		loop.Block()
	}
	ctx, cancel := context.WithTimeout(context.Background(), blockingIdle)
	defer cancel()
	run := lentRun{db: d, ctx: ctx, name: loan.Name(l.stream.id), footing: &l.footing, limits: l.limits, next: l.steps}
	run.limits.SQLTime = blockingIdle
	return run.repeat(steps)
}

// A lentRun serves the requests of a lent transaction that are no client's own attempts.
type lentRun struct {
	db      *Database
	ctx     context.Context
	name    loan.Name
	footing *footing
	limits  Limits
	next    int // the index of the next request
}

func (r *lentRun) repeat(steps []loan.Step) (err error) {
	room, t := buffer.Get(8<<10), new(tape)
	defer buffer.Put(room)
	for _, step := range steps {
		*t = tape{role: repeating, step: step}
		_, err = r.serve(t, step.Body, step.Cursor, (*room)[:0])
		if own, failed := errors.AsType[*sqlcall.Error](err); failed && !own.Imposed {
			return fmt.Errorf("%w: it failed with %s", ErrOtherAnswer, own.Code)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *lentRun) serve(t *tape, body []byte, cursor bool, dst []byte) ([]byte, error) {
	t.name, t.index, t.footing = r.name, r.next, r.footing
	r.next++
	req := &Request{
		Body: body, Cursor: cursor, Migrated: r.footing.migrated, Rebuilds: r.footing.rebuilds, Operator: r.footing.operator, Noted: r.footing.noted,
		Rights: r.footing.access.rights, Subject: r.footing.access.subject, Clients: r.footing.clients, Log: noLog{}, tape: t, limits: &r.limits,
	}
	ctx := pages.WithWait(r.ctx, func(waiting bool) {
		if waiting {
			req.Stalled()
		}
	})
	answer, _, err := r.db.Serve(ctx, req, dst)
	return answer, err
}

// noLog is the [Log] of requests that commit nothing.
type noLog struct{}

func (noLog) Recall(context.Context) ([]byte, lease.TXID, bool, error)   { return nil, 0, false, nil }
func (noLog) Begin()                                                     {}
func (noLog) Running()                                                   {}
func (noLog) Busy()                                                      {}
func (noLog) ClearNotes(context.Context, txn.Switch) (lease.TXID, error) { return 0, errUnfit }

func (noLog) Commit(context.Context, *pages.Writer, []byte, lease.TXID) (lease.TXID, error) {
	return 0, errUnfit
}

// Recall returns once no loan stands, which takes a read lease at most, and lets none be made until resume (H4).
// Whatever must stop a transaction's statements comes in between.
func (d *Database) Recall() (resume func()) {
	t := &d.streams
	t.mu.Lock()
	t.lender.Bar()
	l := t.lent
	t.mu.Unlock()
	if l != nil {
		t.awaitEnd(l)
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.lender.Unbar()
	}
}

// awaitEnd needs no limit, since a loan that is wanted ends with its read lease. The caller hasn't locked its stream.
func (t *streamTable) awaitEnd(l *lending) {
	loop.Block()
	if !l.urgent.Swap(true) {
		go t.check(l.stream)
	}
	<-l.ended
}

// lockAtHome locks a stream by the given call, at a time when it isn't lent.
func (t *streamTable) lockAtHome(s *stream, lock func() error) error {
	for {
		if err := lock(); err != nil || s.lent == nil {
			return err
		}
		l := s.lent
		t.mu.Lock()
		judges := t.lender.Overrules(loan.Name(s.id))
		t.mu.Unlock()
		if judges {
			return nil
		}
		s.mu.Unlock()
		t.awaitEnd(l)
	}
}

// policeLoan stands in for the idle rules while a locked stream is lent.
func (t *streamTable) policeLoan(s *stream) {
	d, l, need := t.db, s.lent, loan.Nobody
	now := d.engine.now()
	if l.urgent.Load() || d.evicting.Load() {
		need = loan.Urgent
	} else if d.turn.Contended() || now-s.lastAt >= transactionIdle {
		need = loan.Queue
	}
	t.mu.Lock()
	action, again := t.lender.Review(now, need)
	t.mu.Unlock()
	switch action {
	case loan.Lose:
		t.loseLoan(s)
		return
	case loan.Recall:
		d.engine.metrics.recalls.Inc()
		l.recall(loan.Name(s.id), l.ended)
	case loan.Wait:
	}
	s.timer.Reset(again)
}

// loseLoan rolls back the transaction of a locked stream. Its client may hold any later baton.
func (t *streamTable) loseLoan(s *stream) {
	t.db.engine.metrics.lostLoans.Inc()
	t.db.engine.causes.addForAll(s, txn.ByBorrower)
	if !s.gone {
		t.end(s)
	}
}

// endLoan lets a locked stream take requests again.
func (t *streamTable) endLoan(s *stream) {
	l := s.lent
	if l == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lender.Return(loan.Name(s.id)) // if the database has closed under it
	s.lent, s.returnedAt, t.lent = nil, s.seq, nil
	close(l.ended)
}
