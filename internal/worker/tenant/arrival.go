package tenant

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/call"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/storage"
)

// A tenant that isn't open here takes milliseconds of CPU to become so, and thousands may ask at once. So each passes
// a gate: one for failovers, which give way to open tenants, and one for wakes, which give way to both.

const (
	// After arrivalSpan a tenant is mostly waiting for storage, so the gates bound a rate, however distant that is.
	arrivalSpan = 25 * time.Millisecond
	// So many wakes for each core may be under way, however long they have taken, before their gate narrows. More
	// would only queue in storage, ahead of failovers.
	wakesPerCore = 32
	// lookAfter is how long a tenant waits as a wake before a glance at its head, in case it isn't cold. One that went to sleep
	// here nearly always is, and gets none. Both hints can be stale, so a read of a quorum follows after a third of its time.
	lookAfter, lookWidth = 100 * time.Millisecond, 64
)

var (
	errTooManyWakes = call.Refuse(api.Overloaded, "more tenants are waking than the worker can open without slowing those that are at work")
	errNotCold      = errors.New("the tenant has a writer")
)

type arrivals struct {
	failovers, wakes *pace.Gate
	slept            *hint.Cache[string, struct{}] // tenants that went cold here
	looks            *pace.Gate                    // at the heads of tenants that wait as wakes
	mostWakes        int64
	waking           atomic.Int64
	firsts           sync.Map // turnGroup → *firstWaiter
}

func newArrivals(cores int) *arrivals {
	n := float64(cores)
	return &arrivals{
		looks:     pace.NewGate(pace.Config{Limits: pace.Fixed(lookWidth)}),
		mostWakes: int64(wakesPerCore * min(cores, 16)),
		slept:     hint.New[string, struct{}](1 << 16),
		failovers: pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 16 * n, Usual: 32 * n, Ceiling: 128 * n}, Span: arrivalSpan, Overdue: pace.MaxWait / 2}),
		wakes:     pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 2 * n, Usual: 4 * n, Ceiling: 64 * n}, Span: arrivalSpan}),
	}
}

// An arrival is one request's way to a tenant that isn't open. Only the tenant's first request takes a turn. The others follow it.
type arrival struct {
	*attempt
	admitted, first bool
	rank            pace.Rank
	turn            pace.Turn
}

// A turnGroup is the requests that share a turn. Clients don't follow background work, or they would wait with its rank.
type turnGroup struct {
	tenant  string
	clients bool
}

// A firstWaiter is the request that queues for its turn group.
type firstWaiter struct {
	decided chan struct{} // closed once it is past the gate, or has left
	passed  bool
}

func (a *arrival) turnGroup() turnGroup { return turnGroup{a.Tenant, a.Op.SQL()} }

// admit waits until the work may begin, and returns its context. Only the first call does anything.
func (a *arrival) admit(ctx context.Context) (_ context.Context, err error) {
	if a.admitted || !a.Op.SQL() && a.Op != call.Migrate && a.Op != call.Query && a.Op != call.Encrypt { // any other call may be the cure
		return ctx, nil
	}
	a.admitted = true
	firsts, self := &a.host.arrivals.firsts, &firstWaiter{decided: make(chan struct{})}
	for {
		first, follows := firsts.LoadOrStore(a.turnGroup(), self)
		if !follows {
			break
		}
		select {
		case <-first.(*firstWaiter).decided:
		case <-ctx.Done():
			return ctx, ctx.Err()
		}
		if first.(*firstWaiter).passed || !a.host.Opening(a.Tenant) {
			return ctx, nil
		}
	}
	defer close(self.decided)
	if err = a.queue(ctx); err != nil {
		firsts.Delete(a.turnGroup())
	}
	a.first, self.passed = err == nil, err == nil
	return pace.WithRank(ctx, a.rank), err
}

func (a *arrival) queue(ctx context.Context) (err error) {
	// A failover's crowd queues at each tenant's first standby. Any other request goes ahead: it has most
	// likely queued there already, or is only to be told where to go.
	h, place := a.host, pace.Open
	if a.t == nil {
		switch route := h.replicator.Route(a.Tenant); {
		case route.Writer == "" && !h.replicator.Holds(a.Tenant):
			if err := a.queueAsWake(ctx); !errors.Is(err, errNotCold) {
				return err
			}
		case route.Writer == "", slices.Index(route.Standbys, h.cfg.Node) == 0:
			place = pace.Failover
		}
	}
	a.rank = pace.Failover
	a.turn, err = h.arrivals.failovers.Await(ctx, pace.Work{Rank: place})
	if h.arrivals.failovers.Waiting() > 0 {
		pace.Clients.Raise(a.rank)
	}
	return err
}

// queueAsWake is for a tenant of which this worker knows nothing. Nearly all such are cold.
func (a *arrival) queueAsWake(ctx context.Context) (err error) {
	h := a.host
	ctx, stop := a.whileCold(ctx)
	defer stop()
	work := pace.Work{Rank: pace.Wake, Patience: max(time.Until(a.deadline)*5/6, 1)} // the rest is for the wake and the commit
	if !a.Op.SQL() {
		work = pace.Work{} // of a sweep, or of a fix across tenants
	}
	a.turn, err = h.arrivals.wakes.Await(ctx, work)
	switch {
	case err == nil:
		a.rank = pace.Wake
		if h.arrivals.waking.Add(1); h.arrivals.wakes.Waiting() > 0 {
			pace.Clients.Raise(a.rank)
		}
		return nil
	case errors.Is(err, context.Canceled):
		return context.Cause(ctx)
	}
	return errTooManyWakes
}

// whileCold returns a context for a wait that only a cold tenant should have. If the tenant turns out to have a
// writer, it ends with a cause that names that, or else with errNotCold.
func (a *arrival) whileCold(ctx context.Context) (_ context.Context, stop func()) {
	h, name, seen := a.host, a.Tenant, a.Seen
	ctx, cancel := context.WithCancelCause(ctx)
	look := func(ctx context.Context, rank pace.Rank, opts ...storage.ReadOption) {
		switch route := h.lookUp(ctx, rank, name, opts...); {
		case route.Writer == "":
		case route.Lease > seen && route.Writer != h.cfg.Node:
			cancel(call.Elsewhere(route))
		default:
			cancel(errNotCold)
		}
	}
	quick := time.AfterFunc(lookAfter, func() {
		if _, slept := h.arrivals.slept.Get(name); !slept {
			look(ctx, pace.Wake, storage.MayBeStale)
		}
	})
	sure := time.AfterFunc(time.Until(a.deadline)/3, func() { look(ctx, pace.Background) })
	return ctx, func() { quick.Stop(); sure.Stop(); cancel(nil) }
}

// lookUp returns the route in a tenant's head, or none if ctx ends before that can be read.
func (h *Host) lookUp(ctx context.Context, rank pace.Rank, name string, opts ...storage.ReadOption) lease.Route {
	for range (backoff.Policy{First: lookAfter, Last: time.Second}).Tries(ctx) {
		turn, err := h.arrivals.looks.Await(ctx, pace.Work{Rank: rank})
		if err != nil {
			break
		}
		state, err := h.cfg.Storage.Read(pace.WithRank(ctx, rank), name, append(opts, storage.Deferrable)...)
		if turn.Leave(); err == nil {
			return state.Head.Route()
		}
	}
	return lease.Route{}
}

// end gives up the turn.
func (a *arrival) end() {
	if !a.first {
		return
	}
	all := a.host.arrivals
	all.firsts.Delete(a.turnGroup())
	if a.rank == pace.Wake && all.waking.Add(-1) > all.mostWakes {
		a.turn.End(pace.Felt)
	}
	a.turn.End(pace.Clients.Outcome(a.rank))
}
