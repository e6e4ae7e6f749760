package borrower

import (
	"context"
	"errors"
	"sync"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/base/loop"
	"paddock/internal/base/readlease"
	"paddock/internal/base/timing"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/standby"
)

const (
	// pagesWait is how long a transaction waits for its copy. The writer could have answered several requests by then.
	pagesWait = 20 * time.Millisecond
	// reviewEvery is how soon a transaction lets go of a copy that a takeover wants.
	reviewEvery = 50 * time.Millisecond
)

// A transaction is one loan, from its arrival until nobody can ask for its return any more.
type transaction struct {
	*Borrower
	id      loan.ID
	loan    loan.Loan
	grant   call.Grant // that the writer has checked
	route   lease.Route
	arrived time.Duration   // an uptime
	ctx     context.Context // ends with the loan
	cancel  context.CancelFunc

	// Guarded by the borrower's mutex.
	borrowed *loan.Borrowed[*transaction]
	owed     bool // it counts as open
	timer    *time.Timer

	running sync.Mutex // guards the rest
	opened  bool
	hold    *standby.Hold
	sql     *engine.Borrowed
}

// newTransaction is called with the mutex held.
func (b *Borrower) newTransaction(id loan.ID, borrowed *loan.Borrowed[*transaction]) *transaction {
	t := &transaction{Borrower: b, id: id, borrowed: borrowed, arrived: clock.Uptime()}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	borrowed.Data, t.timer = t, time.AfterFunc(reviewEvery, t.review)
	return t
}

func (t *transaction) lock() {
	if !t.running.TryLock() {
		loop.Block()
		t.running.Lock()
	}
}

// An opening runs what the writer has answered, while the caller gets that answer.
type opening struct{ *transaction }

// Run implements [loop.Job].
func (o opening) Run() {
	o.lock()
	defer o.running.Unlock()
	o.open()
}

// open leaves sql nil if the writer must do the rest.
func (t *transaction) open() {
	if t.opened || t.ctx.Err() != nil {
		return
	}
	t.opened = true
	ctx, cancel := context.WithTimeout(t.ctx, pagesWait)
	defer cancel()
	var err error
	if t.hold, err = t.Copies.Hold(ctx, t.id.Tenant, standby.Version{Tenant: t.loan.Tenant, Pos: t.loan.Pos, Sum: t.loan.Sum}); err == nil {
		t.sql, err = t.hold.SQL.Borrow(t.ctx, &t.loan, t.Clients)
	}
	if errors.Is(err, engine.ErrOtherAnswer) {
		t.Logger.Warn("a lent transaction goes on at its writer", "tenant", t.id.Tenant, "err", err)
	}
	t.examine(err)
	fault.Reach(fault.Opened)
}

// examine has a copy built afresh if it couldn't be read.
func (t *transaction) examine(err error) {
	if t.hold != nil && t.ctx.Err() == nil && (errors.Is(err, pages.ErrUnavailable) || errors.Is(err, pages.ErrCorrupt)) {
		t.release((*standby.Hold).Drop)
	}
}

func (t *transaction) release(how func(*standby.Hold)) {
	if t.sql != nil {
		t.sql.Close()
	}
	if t.hold != nil {
		how(t.hold)
	}
	t.sql, t.hold = nil, nil
}

// A visit is one request of a transaction.
type visit struct {
	*transaction
	caller context.Context
	req    *call.Request
	done   func(call.Answer, error)
}

// Run implements [loop.Job].
func (v *visit) Run() {
	if body, ok := v.answer(); ok {
		v.answered.Inc()
		fault.Reach(fault.Answering)
		v.done(call.Answer{TXID: v.loan.Pos.TXID, Route: v.route, Body: body}, nil)
		return
	}
	v.req.Loan = v.giveBack().Append(nil)
	fault.Reach(fault.Returning)
	v.Router.Start(v.caller, v.req, func(answer call.Answer, err error) {
		fault.Reach(fault.Returned)
		if err == nil {
			v.forget()
		}
		v.done(answer, err)
	})
	loop.Go(closing{v.transaction})
}

// answer runs the request here, if the read lease covers it and the writer has checked its very token.
func (v *visit) answer() (body []byte, ok bool) {
	req := v.req
	if req.Grant != v.grant || len(req.Body) > v.loan.MaxBody || !v.covers(req.Clock) {
		return nil, false
	}
	v.lock()
	defer v.running.Unlock()
	if v.open(); v.sql == nil {
		return nil, false
	}
	body, step, err := v.sql.Serve(req.Body, req.Op == call.Cursor, req.Room[:0])
	if err != nil {
		v.examine(err)
		v.giveBack() // before the next request can run on what this one has left
		return nil, false
	}
	fault.Reach(fault.Ran)
	v.Vouch(lease.Condition{Replica: v.loan.Replica}, func(open bool) { ok = open })
	ok = ok && v.Recheck(req.Grant.Source) == nil
	v.mu.Lock()
	defer v.mu.Unlock()
	if ok = ok && v.borrowed.Keep(step); !ok {
		v.borrowed.Return()
	}
	return body, ok
}

func (t *transaction) covers(caller readlease.Reading) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.borrowed.Covers(clock.Uptime(), caller.Beside(readlease.ThisMachine()))
}

// giveBack stops the transaction here, and never blocks.
func (t *transaction) giveBack() loan.Return {
	t.cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.borrowed.Return()
}

// A closing follows the return, and so delays no request.
type closing struct{ *transaction }

// Run implements [loop.Job].
func (c closing) Run() { c.close() }

func (t *transaction) close() {
	t.lock()
	defer t.running.Unlock()
	t.release((*standby.Hold).Release)
}

// delivered notes that the return has been sent to a writer that asked for it.
func (t *transaction) delivered() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.owed {
		t.owed = false
		t.Borrower.open--
	}
}

func (t *transaction) forget() {
	t.delivered()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timer.Stop(); t.loans.Find(t.id) == t.borrowed {
		t.loans.Forget(t.id)
	}
}

// review ends a transaction whose writer hasn't recalled it, and later forgets it.
func (t *transaction) review() {
	age, next := clock.Uptime()-t.arrived, reviewEvery
	if age >= timing.Promise {
		t.forget()
		return
	}
	if age >= timing.ReadLease || t.wanted() {
		t.giveBack()
		t.close()
		next = timing.Promise - age
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.loans.Find(t.id) == t.borrowed {
		t.timer.Reset(next)
	}
}

// wanted says whether the copy should be let go at once.
func (t *transaction) wanted() bool {
	if !t.running.TryLock() {
		return false
	}
	defer t.running.Unlock()
	if t.hold == nil {
		return t.opened
	}
	select {
	case <-t.hold.Recalled():
		return true
	default:
		return false
	}
}
