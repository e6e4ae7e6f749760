package engine_test

import (
	"context"
	"sync"
	"testing"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

// A borrower is a standby through which all of a tenant's requests come. Its messages are encoded, but take no time.
type borrower struct {
	tn    *tenant
	pages *pages.DB
	sql   *engine.Database

	mu       sync.Mutex
	name     loan.Name
	open     *engine.Borrowed
	steps    []loan.Step
	deaf     bool // to recalls
	answered int
	tamper   func(*loan.Return)
	failures []error // of returns
}

// withBorrower gives the tenant one, on an engine of its own.
func (tn *tenant) withBorrower(t testing.TB, e *engine.Engine) *borrower {
	b := &borrower{tn: tn, pages: pagestest.New(t)}
	b.sql = e.Open(tn.name, lease.TenantID{1}, b.pages, engine.Limits{})
	t.Cleanup(b.sql.Close)
	tn.borrower = b
	return b
}

func (b *borrower) serve(ctx context.Context, req *engine.Request, dst []byte) ([]byte, engine.Basis, error) {
	name := loan.Name(hrana.ReadHeader(req.Body).Loan)
	if answer, ok := b.answer(name, req, dst); ok {
		return answer, engine.Basis{TXID: b.tn.pages.TXID()}, nil
	}
	b.giveBack(name)
	req.Borrower = "standby"
	answer, basis, err := b.tn.Database.Serve(ctx, req, dst)
	if err != nil {
		return nil, basis, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if l, lent := b.tn.Lend(req, b.recall); lent {
		b.accept(l.Append(nil))
	}
	return answer, basis, nil
}

func (b *borrower) accept(encoded []byte) {
	l, err := loan.ReadLoan(encoded)
	must(b.tn.t, err)
	b.close()
	b.copyPages()
	b.name, b.steps = l.Name, nil
	b.open, _ = b.sql.Borrow(context.Background(), &l, nil)
}

func (b *borrower) copyPages() {
	ctx, w := context.Background(), b.pages.Writer()
	if b.pages.TXID() == b.tn.pages.TXID() {
		return
	}
	file, err := pagestest.Bytes(ctx, b.tn.pages)
	must(b.tn.t, err)
	must(b.tn.t, w.Truncate(ctx, 0))
	must(b.tn.t, w.WriteAt(ctx, file, 0))
	w.Commit()
	_, err = w.Seal(ctx, nil)
	must(b.tn.t, err)
	w.Apply(b.tn.pages.TXID())
}

func (b *borrower) answer(name loan.Name, req *engine.Request, dst []byte) ([]byte, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if name != b.name || b.open == nil || req.ReadOnly {
		return nil, false
	}
	answer, step, err := b.open.Serve(req.Body, req.Cursor, dst)
	if err == nil {
		b.steps, b.answered = append(b.steps, step), b.answered+1
	}
	return answer, err == nil
}

func (b *borrower) close() {
	if b.open != nil {
		b.open.Close()
		b.open = nil
	}
}

// stop ends the borrower's part, and gives its return as the writer will read it.
func (b *borrower) stop(name loan.Name) loan.Return {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := loan.Return{Name: name}
	if name == b.name {
		b.close()
		r.Steps = b.steps
	}
	rider, err := loan.ReadRider(r.Append(nil))
	must(b.tn.t, err)
	if b.tamper != nil {
		b.tamper(&rider.Return)
	}
	return rider.Return
}

func (b *borrower) giveBack(name loan.Name) {
	if err := b.tn.TakeBack(b.stop(name), func() {}); err != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.failures = append(b.failures, err)
	}
}

func (b *borrower) recall(name loan.Name, _ <-chan struct{}) {
	go func() {
		b.mu.Lock()
		deaf := b.deaf
		b.mu.Unlock()
		if !deaf {
			b.giveBack(name)
		}
	}()
}

func (b *borrower) with(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

func (b *borrower) count() (answered int) {
	b.with(func() { answered = b.answered })
	return answered
}
