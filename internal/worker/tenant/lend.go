package tenant

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/call"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	failover "paddock/internal/base/timing"
	"paddock/internal/base/version"
	"paddock/internal/worker/engine"
)

// This file joins the engine's loans to the tenure, which grants their read leases.

var recallPauses = backoff.Policy{First: 10 * time.Millisecond, Last: failover.ReadLease}

// takeRider comes before the request is judged. A return counts even if that is refused, since its own requests were allowed.
func (a *attempt) takeRider() error {
	if len(a.Loan) == 0 || a.d == nil {
		return nil
	}
	rider, err := loan.ReadRider(a.Loan)
	if err != nil {
		return call.Refuse(api.Unavailable, "%v", err)
	}
	if a.offer = rider.Offer; rider.Return.Name != 0 {
		a.d.takeBack(rider.Return)
	}
	return nil
}

func (d *data) takeBack(r loan.Return) {
	fault.Reach(fault.TakingBack)
	switch err := d.sql.TakeBack(r, d.t.tenure.EndGrant); {
	case errors.Is(err, engine.ErrOtherAnswer):
		d.t.host.cfg.Logger.Error("a lent transaction was rolled back, and this writer lends the tenant no more; please report this", "tenant", d.t.name, "err", err)
	case err != nil && !ended(d.t.tenure):
		d.t.host.cfg.Logger.Warn("a lent transaction was rolled back, since its requests couldn't be run here", "tenant", d.t.name, "err", err)
	}
}

// borrower returns the standby that has offered to run the request's transaction, if it can.
func (a *attempt) borrower() lease.Member {
	if !a.offer.Ready || a.offer.Build != version.String() {
		return lease.Member{}
	}
	members := a.t.tenure.Members()
	if i := slices.IndexFunc(members, func(m lease.Member) bool { return m.Node == a.offer.Node }); i > 0 {
		return members[i]
	}
	return lease.Member{}
}

// answerOffer lends the turn that the request has left its transaction with, if it can (N1).
func (a *attempt) answerOffer(out *outcome) {
	l, _ := a.lend()
	if l.Contended = a.d.sql.Contended(); l.Name != 0 || l.Contended {
		out.answer.Loan = l.Append(nil)
	}
	if l.Name != 0 {
		out.upTo, out.proof, out.transaction = max(out.upTo, l.Pos.TXID), byStandbyAlone, 0
	}
}

func (a *attempt) lend() (_ loan.Loan, lent bool) {
	d, to, queued := a.d, a.borrower(), time.Since(a.arrived)
	if to.Node == "" {
		return loan.Loan{}, false
	}
	l, lent := d.sql.Lend(&a.sql, func(name loan.Name, ended <-chan struct{}) { go d.recall(to.Node, name, ended) })
	if !lent {
		return loan.Loan{}, false
	}
	d.appending.Lock()
	l.Pos, lent = d.t.tenure.End()
	l.Sum, _ = d.db.Version()
	lent = lent && d.t.settings.Load() == a.settings // a later change waits for the loan
	d.appending.Unlock()
	if !lent || !d.t.tenure.Grant(to.Replica) {
		_ = d.sql.TakeBack(loan.Return{Name: l.Name}, func() {}) // it has nothing to run
		return loan.Loan{}, false
	}
	fault.Reach(fault.Lending)
	l.Tenant, l.Replica, l.Queued = d.t.id, to.Replica, queued
	l.MaxBody = int(min(cmp.Or(a.requestLimit(), loan.MaxBody), loan.MaxBody))
	return l, true
}

// recall asks a borrower for its return, until the loan has ended in any way.
func (d *data) recall(node string, name loan.Name, ended <-chan struct{}) {
	ctx, cancel := context.WithTimeout(d.t.host.ctx, failover.Promise)
	defer cancel()
	for range recallPauses.Tries(ctx) {
		select {
		case <-ended:
			return
		default:
		}
		if r, err := d.t.host.cfg.Recall(ctx, node, loan.ID{Tenant: d.t.name, Name: name}); err == nil {
			d.takeBack(r)
			return
		}
	}
}

// recallLoan is H4, for whatever changes the settings or ends the tenant with no drain.
func (t *tenant) recallLoan() (resume func()) {
	if d := t.data.Load(); d != nil {
		return d.sql.Recall()
	}
	return func() {}
}
