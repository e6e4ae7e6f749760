package tenant

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/history"
)

// An attempt is one request on its way through this writer.
type attempt struct {
	*call.Request
	host     *Host
	caller   context.Context
	done     func(call.Answer, error)
	t        *tenant
	d        *data
	settings *Settings // that were in force when it was admitted
	arrived  time.Time
	deadline time.Time
	left     time.Duration // of its patience, when its work began; 0 until then
	hash     uint64
	doubt    bool // it may take effect, so no refusal may say otherwise

	sql      engine.Request
	recorded bool // its answer has a record of its own, so needs no other proof of the lease
	held     call.Answer
	release  func(error) // a.settle, made once
}

// Past both of these the worker is out of CPU, and a request is better refused than added to the queue.
// Either alone may be only a burst, or a pause.
const (
	maxBacklog     = 1024
	maxBacklogWait = 250 * time.Millisecond
)

// leastPatience lets a request finish that got its turn at the last moment, as all do in a queue that
// never empties. It comes out of the second that the router leaves spare.
const leastPatience = 250 * time.Millisecond

// patience returns how long the attempt may still wait. All its waits share one deadline, but the
// time that its own work takes doesn't count.
func (a *attempt) patience() time.Duration {
	if a.left > 0 {
		return a.left
	}
	return max(time.Until(a.deadline), leastPatience)
}

// Begin implements [engine.Log].
func (a *attempt) Begin() { a.left = a.patience() }

// spareAttempts are pipelines that were answered. Nothing refers to one after that.
var spareAttempts sync.Pool

// Start implements [call.Starter].
func (h *Host) Start(ctx context.Context, req *call.Request, done func(call.Answer, error)) {
	now := time.Now()
	if req.Op.SQL() && h.swamped(now) {
		done(call.Answer{}, call.Refuse(api.Overloaded, "%s is out of CPU: over %d requests are waiting for it, the first for over %v",
			h.cfg.Node, maxBacklog, maxBacklogWait))
		return
	}
	if req.Op == call.Sleep {
		ctx = context.WithoutCancel(ctx) // it may wake the tenant, and must then put it back
	}
	a, ok := spareAttempts.Get().(*attempt)
	if !ok {
		a = new(attempt)
		a.release = a.settle
	}
	a.Request, a.host, a.caller, a.done = req, h, ctx, done
	a.arrived, a.deadline = now, now.Add(req.Patience)
	h.crew.Go(job{a, now})
}

// A job is an attempt that waits for a core.
type job struct {
	*attempt
	since time.Time
}

func (h *Host) swamped(now time.Time) bool {
	waiting, first := h.crew.Backlog()
	return waiting > maxBacklog && now.Sub(first.since) > maxBacklogWait
}

// A result carries what Start gives to a caller that waits.
type result struct {
	answer  call.Answer
	err     chan error
	deliver func(call.Answer, error)
}

var results = sync.Pool{New: func() any {
	r := &result{err: make(chan error, 1)}
	r.deliver = func(answer call.Answer, err error) { r.answer = answer; r.err <- err }
	return r
}}

// Serve implements [call.Server].
func (h *Host) Serve(ctx context.Context, req *call.Request) (answer call.Answer, err error) {
	r := results.Get().(*result)
	defer results.Put(r)
	h.Start(ctx, req, r.deliver)
	err = <-r.err
	answer, r.answer = r.answer, call.Answer{}
	return answer, err
}

// serve runs the request. Nobody waits with a pipeline's answer: whoever learns that it may leave sends it (C4, C5).
func (a *attempt) serve() {
	if a.Op == call.Take {
		a.done(a.host.receive(a.caller, a))
		return
	}
	if a.Key.Class != receipt.Made {
		a.hash = receipt.Hash(a.Body)
	}
	answer, err := a.run(a.caller, a.host)
	switch {
	case err != nil:
		a.fail(err)
	case a.Op.Pipeline():
		a.held = answer
		a.t.tenure.Then(answer.TXID, !a.recorded, a.patience(), a.release)
	default:
		a.done(answer, nil)
	}
}

// settle hears whether the held answer may leave.
func (a *attempt) settle(err error) {
	if err != nil {
		go a.fail(err) // which may call the replicator
		return
	}
	a.done(a.held, nil)
	*a = attempt{release: a.release}
	spareAttempts.Put(a)
}

func (a *attempt) fail(err error) {
	if now := time.Now(); a.t != nil && !a.doubt && ended(a.t.tenure) && now.Before(a.deadline) {
		// The tenant moved, went cold or was fenced under a request that has had no effect: look again.
		a.left = 0
		a.host.crew.Go(job{a, now})
		return
	}
	a.done(call.Answer{}, a.refusal(a.caller, err))
}

func (a *attempt) run(ctx context.Context, h *Host) (call.Answer, error) {
	if a.t = h.lookup(a.Tenant); a.t == nil || ended(a.t.tenure) || a.t.migrated.Load() == nil {
		if err := a.wake(ctx, h); err != nil {
			return call.Answer{}, err
		}
	}
	a.d, a.settings = a.t.data.Load(), a.t.settings.Load()
	if err := a.authorize(); err != nil {
		return call.Answer{}, err
	}
	if !a.Op.SQL() {
		a.Begin()
		return a.administer(ctx)
	}
	a.t.touch(a.arrived.Sub(h.started))
	if limit := a.settings.Limits.RequestBytes; limit > 0 && int64(len(a.Body)) > limit {
		return call.Answer{}, call.Refuse(api.TooLarge, "the request has %d bytes, and the tenant's limit request_bytes is %d", len(a.Body), limit)
	}
	if a.Op == call.Cursor {
		return a.cursor(ctx)
	}
	return a.pipeline(ctx, a.Body, a.Room[:0], nil)
}

// wake does what the first requests of a tenure wait for: the lease, the data and the migrations.
func (a *attempt) wake(ctx context.Context, h *Host) error {
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	for a.t == nil || ended(a.t.tenure) {
		if a.t = nil; a.Op == call.Show {
			return call.Refuse(api.Unavailable, "%s doesn't write this tenant", h.cfg.Node)
		}
		if route, moved := h.successors.Load(a.Tenant); moved {
			return call.Elsewhere(*route.(*lease.Route))
		}
		_, err := h.replicator.Open(ctx, a.Tenant)
		if errors.Is(err, replication.ErrNoTenant) { // that look may have begun before this request, and before a create
			_, err = h.replicator.Open(ctx, a.Tenant)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		a.t = h.lookup(a.Tenant)
	}
	if _, err := a.t.open(ctx); err != nil || !a.Op.SQL() {
		return err
	}
	return a.t.migrate(ctx, nil)
}

// refusal turns what ended the attempt into what the router should hear.
func (a *attempt) refusal(ctx context.Context, err error) *call.Refusal {
	r := classify(err)
	if a.t == nil {
		return r
	}
	a.t.examine(err)
	switch {
	case a.doubt:
		r.Code = api.OutcomeUnknown
	case final(r):
		// A final refusal reflects the tenant's state as any answer does (C4, C5).
		if err := a.Confirm(ctx, a.t.tenure.Last()); err != nil {
			r = classify(err)
		}
	}
	return r
}

// final says whether a refusal is about the request itself, rather than about the moment.
func final(r *call.Refusal) bool { return r.Code != api.Unavailable && r.Code != api.Overloaded }

func classify(err error) *call.Refusal {
	if elsewhere, ok := errors.AsType[*replication.Elsewhere](err); ok {
		return call.Elsewhere(elsewhere.Route)
	}
	if api.CodeOf(err) != "" {
		return call.AsRefusal(err)
	}
	r := &call.Refusal{Code: api.Unavailable, Message: err.Error()}
	if expired, ok := errors.AsType[*receipt.ExpiredError](err); ok {
		r.Code, r.Clock = api.KeyExpired, expired.Clock
	}
	if _, ok := errors.AsType[*history.RangeError](err); ok {
		r.Code = api.OutOfRange
	}
	for _, c := range codes {
		if errors.Is(err, c.err) {
			r.Code = c.code
		}
	}
	return r
}

var codes = []struct {
	err  error
	code api.Code
}{
	{replication.ErrNoTenant, api.TenantNotFound},
	{replication.ErrBacklog, api.Overloaded},
	{pages.ErrFull, api.Overloaded},
	{engine.ErrOverloaded, api.Overloaded},
	{engine.ErrBadRequest, api.BadRequest},
	{receipt.ErrQuota, api.Overloaded},
	{receipt.ErrReused, api.KeyReused},
	{receipt.ErrAnswerLost, api.AnswerLost},
}
