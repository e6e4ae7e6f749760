package tenant

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/loan"
	"paddock/internal/base/loop"
	"paddock/internal/base/receipt"
	"paddock/internal/base/rights"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/stack"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/keys"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
)

// An attempt is one request on its way through this writer. It starts in start.go, runs here, in
// sql.go or in admin.go, and leaves through exit.go.
type attempt struct {
	*call.Request
	admission
	allowance
	exit
	sql   engine.Request
	offer loan.Offer
	trace trace

	renewed *atomic.Pointer[call.Source] // of a cursor whose token expires
}

// An admission is where an attempt came from, and what it found here.
type admission struct {
	host    *Host
	caller  context.Context
	arrived time.Time
	hash    receipt.Print // of the body
	doubt   bool          // it may take effect, so no refusal may say otherwise

	t        *tenant
	d        *data
	settings *Settings  // that were in force when it was admitted
	last     lease.TXID // of the log by then
	applied  lease.TXID // to its pages by then
}

// Run implements [loop.Job].
func (a *attempt) Run() {
	if a.Op != call.Take {
		a.t = a.host.lookup(a.Tenant)
	}
	if a.t != nil {
		a.t.prefetch()
	}
	if !a.t.serves() {
		// With loop.Block the loop would change threads for each of a failover's thousands, and queue behind their work each time.
		go a.arrive()
		return
	}
	if !a.Op.Pipeline() || len(a.Body) > admit.SmallBody {
		loop.Block()
	}
	a.serve()
}

// arrive serves a request that may have to wait for its tenant. One that was taken over warm will wait for no page, so the request goes back
// to the loop. As goroutines, a failover's thousands would keep the loop's runners from the cores and from the replicator's mutex.
func (a *attempt) arrive() {
	if a.Op.Pipeline() {
		if err := a.wake(a.caller); err != nil {
			a.leave(outcome{}, err)
			return
		}
		if a.t.data.Load().adopted {
			loop.Go(a)
			return
		}
	}
	a.serve()
}

// serves says whether the tenant, which may be nil, has its lease, its data and its migrations.
func (t *tenant) serves() bool { return t != nil && !ended(t.tenure) && t.migrated.Load() != nil }

func (a *attempt) serve() {
	switch {
	case a.Key.Class == receipt.Made:
	case a.SQL.KeyedTransaction:
		a.hash = receipt.TransactionPrint
	default:
		a.hash = receipt.Hash(a.Body)
	}
	if a.Key.Class != receipt.Made && a.Grant.Rights != rights.Full {
		a.hash = a.hash.Under(string(a.Grant.Rights))
	}
	a.leave(a.runRepaired(a.caller))
}

func (a *attempt) run(ctx context.Context) (outcome, error) {
	if a.Op == call.Take {
		return a.take(ctx)
	}
	if !a.t.serves() {
		if err := a.wake(ctx); err != nil {
			return outcome{}, err
		}
	}
	a.d, a.settings = a.t.data.Load(), a.t.settings.Load()
	if a.d != nil { // a deletion goes without, and so may a revocation
		a.applied = a.d.db.TXID() // before last, so that an answer which names it has waited for it
		a.d.book.Pin(a.Key)
		defer a.d.book.Unpin(a.Key)
	}
	a.last = a.t.tenure.Last()
	if err := a.takeRider(); err != nil {
		return outcome{}, err
	}
	if err := cmp.Or(a.authorize(), a.checkKey()); err != nil {
		return outcome{}, err
	}
	if err := a.enter(ctx); err != nil {
		return outcome{}, err
	}
	if !a.Op.SQL() {
		a.Begin()
		return a.administered(a.administer(ctx))
	}
	a.t.touch(a.arrived.Sub(a.host.started))
	a.t.noteCaller(a.Request)
	if limit := a.requestLimit(); limit > 0 && int64(len(a.Body)) > limit {
		return outcome{}, call.Refuse(api.TooLarge, "the request has %d bytes, and the tenant's limit request_bytes is %d", len(a.Body), limit)
	}
	if err := a.mayRun(ctx); err != nil {
		return outcome{}, err
	}
	if a.Op == call.Cursor {
		return a.renewableCursor(ctx)
	}
	if a.SQL.Purpose == sqlcall.RenewCursor {
		a.host.cursors.Renew(a.Request)
	}
	return a.pipeline(ctx, a.Body, a.Room[:0], nil)
}

// requestLimit returns the tenant's request_bytes, or 0.
func (a *attempt) requestLimit() int64 {
	return cmp.Or(a.settings.Limits.RequestBytes, a.t.defaults().RequestBytes)
}

// enter counts the attempt in its tenant's life. A call other than SQL waits if the tenant has just been found idle. If that
// does go to sleep, the attempt starts again and wakes it.
func (a *attempt) enter(ctx context.Context) error {
	visit, wait := a.t.life.Admit(a.class())
	a.visit.Exit() // of an earlier run that met stale indexes
	a.visit = visit
	switch {
	case wait && !a.Op.OpensNothing(): // those couldn't wake it afterwards
		ctx, cancel := context.WithDeadline(ctx, a.deadline)
		defer cancel()
		return a.t.do(ctx, lifecycle.Admission, nil)
	case !a.Op.SQL() && ended(a.t.tenure):
		return replication.ErrStopped
	}
	return nil
}

func (a *attempt) class() lifecycle.Class {
	switch {
	case a.SQL.InTransaction():
		return lifecycle.Transaction
	case a.Op.SQL():
		return lifecycle.Statement
	case a.Op == call.Show, a.Op == call.Tail:
		return lifecycle.Poll
	}
	return lifecycle.Operation
}

// take runs a step of a move at its target. The move's source decides whether to try it again.
func (a *attempt) take(ctx context.Context) (outcome, error) {
	a.doubt = true
	return a.administered(a.host.receive(ctx, a))
}

// wake does what the first requests of a tenure wait for: the lease, the data and the migrations.
func (a *attempt) wake(ctx context.Context) (err error) {
	defer func(began time.Time) { a.trace.opening += time.Since(began) }(time.Now())
	h := a.host
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	arrival := arrival{attempt: a}
	defer arrival.end()
	for a.t == nil || ended(a.t.tenure) {
		a.t = nil
		if a.Op.OpensNothing() {
			return call.Refuse(api.Unavailable, "%s doesn't write this tenant", h.cfg.Node)
		}
		if route, moved := h.successors.Load(a.Tenant); moved {
			return call.Elsewhere(*route.(*lease.Route))
		}
		if a.findsAsleep(ctx) {
			return job.ErrAsleep
		}
		if err := arrival.awaitPlace(ctx); err != nil {
			return err
		}
		if ctx, err = arrival.admit(ctx); err != nil {
			return err
		}
		_, err = h.replicator.Open(ctx, a.Tenant)
		if errors.Is(err, replication.ErrNoTenant) { // that look may have begun before this request, and before a create
			_, err = h.replicator.Open(ctx, a.Tenant)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		a.t = h.lookup(a.Tenant)
	}
	if a.Op == call.Delete {
		return nil
	}
	if ctx, err = arrival.admit(ctx); err != nil {
		return err
	}
	if _, err := a.t.open(ctx); a.Op == call.Revoke && (damaged(err) || keys.Lacking(err)) {
		return nil
	} else if keys.Lacking(err) {
		return a.withoutKey(err)
	} else if err != nil || !a.Op.SQL() {
		return err
	}
	if !a.t.data.Load().adopted {
		stack.Grow()
	}
	return a.t.awaitSchema(ctx)
}
