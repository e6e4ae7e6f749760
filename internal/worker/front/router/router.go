// Package router takes a request from the worker that received it to the tenant's writer, wherever
// that is, and holds it through failovers and moves. Everything that it knows is only a hint: the
// worker that gets a request decides whether it may answer. Package routing makes the decisions.
package router

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
	"paddock/internal/base/placement"
	"paddock/internal/base/receipt"
	"paddock/internal/base/search"
	"paddock/internal/base/slowlog"
	"paddock/internal/base/timing"
	"paddock/internal/worker/front/router/routing"
)

const (
	// maxHeld bounds the requests that wait for another round of attempts.
	maxHeld   = 50_000
	maxRoutes = 1 << 18
)

// Config is what a Router needs.
type Config struct {
	Peers *peer.Transport
	Local call.Starter // this worker's tenants
	// Locate says who writes the tenant, and opens nothing. The route has no writer if the tenant is
	// cold, or its writer has failed.
	Locate func(ctx context.Context, tenant string) (lease.Route, error)
	// Member, if set, returns the route of a tenant that this worker writes or stands by for, or else none.
	Member func(tenant string) lease.Route
	// Near is [routing.Table.Local].
	Near func(home string) bool
	// Overloaded, if set, says whether commits have lately waited too long. It must not block.
	Overloaded func() bool
	// Finish calls done once an answer that its writer has delegated to this worker may be shown (C8).
	Finish  func(tenant, writer string, c lease.Condition, done func(error))
	Hold    time.Duration // how long a request may wait in all; 0 is 9 s
	Clock   *clock.Clock  // for stamps
	Metrics prometheus.Registerer
	Logger  *slog.Logger // of slow requests; may be nil
}

// A Router is a [call.Starter] for every tenant of the cluster. It is safe for concurrent use.
type Router struct {
	Config
	table          routing.Table
	minter         *receipt.Minter
	slow           *slowlog.Log
	journeys       sync.Pool
	watches        sync.Pool
	forwardedCalls sync.Pool
	held           atomic.Int64

	relays atomic.Pointer[placement.Relays] // nil in a small fleet
	passes atomic.Uint64                    // attempts that were given to those

	slowAttempts sync.Map // of *watch, by attemptID

	forwards, relayed, resends prometheus.Counter
}

// New returns a router with no homes.
func New(cfg Config) *Router {
	cfg.Hold = cmp.Or(cfg.Hold, timing.Hold)
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	r := &Router{
		Config: cfg,
		table: routing.Table{
			Self: cfg.Peers.Name(), Peers: cfg.Peers, Routes: hint.New[string, lease.Route](maxRoutes), Hold: cfg.Hold, Local: cfg.Near,
			Searches: search.New[routing.Sought, lease.Route](search.RealTime(routing.Pauses)),
		},
		slow:     slowlog.New(cfg.Logger, "slow request"),
		minter:   receipt.NewMinter(),
		forwards: counter("paddock_router_forwards_total", "Attempts sent to another worker."),
		relayed:  counter("paddock_router_relays_total", "Attempts passed on for a worker that can't reach the writer, or has yet to connect to it."),
		resends:  counter("paddock_router_resends_total", "Attempts made after one whose outcome is unknown."),
	}
	r.table.Relay = r.relay
	r.SetHomes(nil)
	held := func() float64 { return float64(r.held.Load()) }
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_router_held_requests", Help: "Requests that are waiting for their tenant to have a writer.",
	}, held)
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "paddock_router_searches", Help: "Searches for a tenant's writer that are under way. Each stands for all its tenant's held requests.",
	}, func() float64 { return float64(r.table.Searches.Open()) })
	return r
}

// Listen starts to serve the requests that other workers forward.
func (r *Router) Listen() {
	r.Peers.Accept(peer.Forward, r.accept)
	r.Peers.Accept(peer.ForwardBulk, r.accept)
	r.Peers.OnMessages(peer.Progress, r.hearReports)
}

// Home returns the first home of a name, or "" if there is none.
func (r *Router) Home(name string) string {
	if homes := r.table.Homes(name); len(homes) > 0 {
		return homes[0]
	}
	return ""
}

// SetHomes gives the workers that may open cold tenants: those that are up and not draining.
func (r *Router) SetHomes(workers []placement.Worker) {
	r.relays.Store(placement.NewRelays(r.table.Self, r.table.SetHomes(workers)))
}

// SetSlow gives the workers that are out of service for being slow.
func (r *Router) SetSlow(workers []string) { r.table.SetSlow(workers) }

// SetStopping has requests held only while another worker could take their tenants.
func (r *Router) SetStopping() { r.table.SetStopping() }

// Serve implements [call.Server].
func (r *Router) Serve(ctx context.Context, req *call.Request) (call.Answer, error) {
	return call.Wait(ctx, r, req)
}

// Ask makes one attempt at one worker, which needn't be the writer. The answer must have no rest.
func (r *Router) Ask(ctx context.Context, node string, req *call.Request) (call.Answer, error) {
	req.Patience = cmp.Or(req.Patience, r.Hold)
	if node == r.table.Self {
		return call.Wait(ctx, r.Local, req)
	}
	// The worker keeps to the patience, if it hears of it. One that can only send never seems silent.
	ctx, cancel := context.WithTimeout(ctx, req.Patience+r.Hold/20)
	defer cancel()
	r.forwards.Inc()
	answer, err := r.exchange(ctx, routing.Attempt{Node: node, Mode: routing.Direct}, req, req.MemoryHolder)
	if answer.Condition.Lease == 0 || err != nil {
		return answer, err
	}
	return r.finish(ctx, node, req.Tenant, answer)
}

// Stranded says whether a request for the tenant would first have to find a writer. If its route names this worker, here decides.
func (r *Router) Stranded(tenant string, here func(string) bool) bool {
	route := r.recall(tenant)
	if route.Writer == r.table.Self {
		return here(tenant)
	}
	return r.table.LacksWriter(route)
}

// recall returns the route that this worker knows without asking another, if any. A failed writer's tenant may have been
// taken over with no request, and then only the lease's members know.
func (r *Router) recall(tenant string) lease.Route {
	route, _ := r.table.Routes.Get(tenant)
	if r.Member != nil && r.table.LacksWriter(route) {
		if own := r.Member(tenant); own.Lease > route.Lease {
			r.table.Learn(tenant, own)
			return own
		}
	}
	return route
}

// then calls done once the answer is complete: now, or after its rest has been written.
func then(a call.Answer, done func()) call.Answer {
	if rest := a.Rest; rest != nil {
		a.Rest = func(w io.Writer) error {
			defer done()
			return rest(w)
		}
	} else {
		done()
	}
	return a
}
