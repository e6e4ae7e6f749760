// Package borrower runs the transactions of callers in this worker's zone on its copies of the tenants that it stands
// by for, while their writers lend it the write turn. Package loan makes the decisions.
//
// It stands in front of the router. Whatever it doesn't answer goes there as it came, with an offer or a return added.
package borrower

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/base/loop"
	"paddock/internal/base/peer"
	"paddock/internal/base/readlease"
	"paddock/internal/base/stock"
	"paddock/internal/base/timing"
	"paddock/internal/base/version"
	"paddock/internal/worker/standby"
)

// Config is what a Borrower needs.
type Config struct {
	Router call.Starter
	Peers  *peer.Transport
	Copies *standby.Copies
	// Vouch says whether this worker has a replica open, and a term (H3, A1). It calls verdict before it returns.
	Vouch func(c lease.Condition, verdict func(bool))
	// Recheck refuses a token that the cluster has ended.
	Recheck func(call.Source) error
	Clients stock.Policy

	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// A Borrower is a [call.Starter]. It is safe for concurrent use.
type Borrower struct {
	Config
	offers [2][]byte // without the tenant's pages, and with them

	mu     sync.Mutex
	loans  loan.Loans[*transaction]
	record loan.Record
	open   int // loans whose writers may still need their returns

	lent, notLent, noCopy prometheus.Counter // of offers
	answered              prometheus.Counter
}

// New returns a borrower, which answers recalls from now on.
func New(cfg Config) *Borrower {
	with := promauto.With(cfg.Metrics)
	offered := with.NewCounterVec(prometheus.CounterOpts{
		Name: "paddock_borrow_offers_total", Help: "Requests that came to this standby for the sake of a loan: lent, not lent, or with no copy of the tenant here.",
	}, []string{"outcome"})
	b := &Borrower{
		Config: cfg, lent: offered.WithLabelValues("lent"), notLent: offered.WithLabelValues("not_lent"), noCopy: offered.WithLabelValues("no_copy"),
		answered: with.NewCounter(prometheus.CounterOpts{
			Name: "paddock_borrowed_requests_total", Help: "Requests of lent transactions that this standby answered with no trip to their writers.",
		}),
	}
	for i, ready := range []bool{false, true} {
		b.offers[i] = loan.Offer{Node: cfg.Peers.Name(), Build: version.String(), Ready: ready}.Append(nil)
	}
	cfg.Peers.Handle(peer.Recall, b.recalled)
	return b
}

// Start implements [call.Starter].
func (b *Borrower) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	if req.SQL.Loan != 0 {
		if t := b.find(loan.ID{Tenant: req.Tenant, Name: loan.Name(req.SQL.Loan)}); t != nil {
			loop.GoFirst(&visit{t, ctx, req, done})
			return
		}
	}
	if (req.Borrow || req.SQL.Loan != 0) && !req.Grant.ReadOnly {
		if caller := req.Clock.Beside(readlease.ThisMachine()); caller.Known() && b.worthOffering() {
			b.offer(ctx, req, loan.Ask{At: clock.Uptime(), Caller: caller}, done)
			return
		}
	}
	b.Router.Start(ctx, req, done)
}

// worthOffering says no where a loan, and the copy that an offer asks for, would only add to the load.
func (b *Borrower) worthOffering() bool {
	if b.Peers.Health().State().Overloaded() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.record.Offers(clock.Uptime())
}

func (b *Borrower) find(id loan.ID) *transaction {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l := b.loans.Find(id); l != nil {
		return l.Data
	}
	return nil
}

// offer forwards a request that may get its transaction the write turn.
func (b *Borrower) offer(ctx context.Context, req *call.Request, ask loan.Ask, done func(call.Answer, error)) {
	tenant, grant := req.Tenant, req.Grant
	outcome, arrived := b.noCopy, func() {}
	if req.Loan = b.offers[0]; b.Copies.Want(tenant, false) {
		outcome, req.Loan, arrived = b.notLent, b.offers[1], b.Copies.Prepare(tenant)
	}
	fault.Reach(fault.Offering)
	b.Router.Start(ctx, req, func(answer call.Answer, err error) {
		arrived()
		var t *transaction
		if l, unread := loan.ReadLoan(bytes.Clone(answer.Loan)); err == nil && unread == nil {
			if l.Contended {
				b.Copies.Want(tenant, true)
			}
			if l.Name != 0 {
				outcome, t = b.lent, b.accept(tenant, ask, l, grant, answer.Route)
				fault.Reach(fault.Accepted)
			}
		}
		if slices.Contains(answer.Route.Standbys, b.Peers.Name()) {
			outcome.Inc()
		}
		done(answer, err)
		if t != nil {
			loop.Go(opening{t})
		}
	})
}

// accept returns nil if the loan has been recalled already.
func (b *Borrower) accept(tenant string, ask loan.Ask, l loan.Loan, grant call.Grant, route lease.Route) *transaction {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.record.Lent(clock.Uptime())
	id := loan.ID{Tenant: tenant, Name: l.Name}
	borrowed := b.loans.Accept(id, ask, l.Queued)
	if borrowed == nil {
		return nil
	}
	t := b.newTransaction(id, borrowed)
	t.loan, t.grant, t.route, t.owed = l, grant, route, true
	b.open++
	return t
}

// recalled answers a writer's [Recall].
func (b *Borrower) recalled(in *peer.Request) error {
	id, err := loan.ReadID(in.Body)
	if err != nil {
		return err
	}
	fault.Reach(fault.Recalled)
	defer fault.Reach(fault.Replied)
	b.mu.Lock()
	borrowed, known := b.loans.Recall(id)
	b.record.Recalled()
	if !known {
		b.newTransaction(id, borrowed)
	}
	b.mu.Unlock()
	t := borrowed.Data
	if err = in.Reply(t.giveBack().Append(nil)); err == nil {
		t.delivered()
	}
	t.close()
	return err
}

// Recall asks a borrower to return a loan.
func Recall(ctx context.Context, peers *peer.Transport, node string, id loan.ID) (loan.Return, error) {
	reply, err := peers.Call(ctx, node, peer.Recall, id.Append(nil))
	if err != nil {
		return loan.Return{}, err
	}
	rider, err := loan.ReadRider(reply)
	return rider.Return, err
}

// Close gives the writers the time to recall the loans that are open, so that no transaction ends with this process.
func (b *Borrower) Close() error {
	for end := time.Now().Add(timing.ReadLeaseWait); time.Now().Before(end); time.Sleep(time.Millisecond) {
		b.mu.Lock()
		open := b.open
		b.mu.Unlock()
		if open == 0 {
			break
		}
	}
	return nil
}
