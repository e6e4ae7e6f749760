package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/peer"
)

const (
	watchEvery = 100 * time.Millisecond // how often a slow attempt's worker is looked at
	locateWait = time.Second
	// A worker that is alive this long after the deadline has stopped waiting, and is running the SQL.
	overrun = 500 * time.Millisecond
	// deposedEvery is how often SQL that waits for a live worker asks whether that is still the writer.
	// One that is cut off from its standbys and from storage can't tell.
	deposedEvery = 2 * time.Second
	// The attempts that wait for silent workers take their next steps about crowdGap apart, within
	// maxSpread. Thousands at the same moment would keep other tenants' requests from the cores.
	crowdGap  = 400 * time.Microsecond
	maxSpread = time.Second
)

// attempt sends the request to one worker. It waits for as long as that worker is alive, since a
// long query is no failure. While the worker is silent, and now and then otherwise, it asks others
// whether the tenant has a writer later than the one in route, and gives up as soon as there is one.
func (r *Router) attempt(ctx context.Context, node string, m mode, req *call.Request, route lease.Route, deadline time.Time) (call.Answer, error) {
	if node == r.self {
		return r.Local.Serve(ctx, req)
	}
	w := r.newWatch()
	w.caller, w.node, w.tenant, w.route, w.deadline = ctx, node, req.Tenant, route, deadline
	w.needsLease = req.Op.SQL() && node == route.Writer // asking about a home would start a rival opening
	w.timer.Reset(watchEvery)
	answer, err := r.forward(w.ctx, node, m, req, route)
	if w.timer.Stop() && answer.Rest == nil {
		r.watches.Put(w)
		r.congestion.notePrompt()
		return answer, err
	}
	if w.outcome.CompareAndSwap(nil, &w.route) {
		if err != nil && r.prober.silent(node) { // the transport fails all its calls to a silent worker at once
			ctxtime.Sleep(ctx, rand.N(1+spread(r.resting.Load(), time.Until(deadline)/2)))
		}
		unlink := context.AfterFunc(ctx, w.cancel)
		return then(answer, func() { unlink(); w.cancel() }), err
	}
	w.cancel()
	answer.Abandon() // if one came, it came too late, and its rest is being cut off
	refusal := &call.Refusal{Code: api.OutcomeUnknown, Message: node + " didn't answer", Route: *w.outcome.Load()}
	if err != nil && call.AsRefusal(err).NeverRan() {
		refusal.Code = api.Unavailable
	}
	return call.Answer{}, refusal
}

// A watch looks after one slow attempt. Nearly all end before it has run, and it is then used again
// with its context and timer. So the caller's context counts only once the attempt is slow.
type watch struct {
	*Router
	ctx    context.Context
	cancel context.CancelFunc
	timer  *time.Timer

	caller       context.Context
	node, tenant string
	route        lease.Route
	deadline     time.Time
	needsLease   bool // node can't answer once another writes the tenant
	// outcome is set by whoever comes first: the attempt with its result, or the watch as it gives
	// up, with the route to try next.
	outcome atomic.Pointer[lease.Route]
}

func (r *Router) newWatch() *watch {
	if w, ok := r.watches.Get().(*watch); ok {
		return w
	}
	w := &watch{Router: r}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.timer = time.AfterFunc(time.Hour, w.run)
	return w
}

func (w *watch) run() {
	defer context.AfterFunc(w.caller, w.cancel)()
	if _, prompt := w.prober.ask(w.node); prompt {
		w.congestion.notePrompt()
	} else {
		w.congestion.noteSlow(w.Domain(w.node))
	}
	for askedAt := time.Now(); w.outcome.Load() == nil; {
		alive := w.prober.answers(w.node)
		if alive && time.Since(w.deadline) > overrun {
			<-w.ctx.Done() // from here on only the transport's longer silence ends it, and not one late probe
			return
		}
		if alive && (!w.needsLease || w.late() || time.Since(askedAt) < deposedEvery) {
			time.Sleep(watchEvery)
			continue
		}
		if alive && !w.keepsItsLease() {
			askedAt = time.Now()
			continue
		}
		route := w.successor(w.ctx)
		if askedAt = time.Now(); (route.Writer != "" || !alive && w.late()) && w.outcome.CompareAndSwap(nil, &route) {
			w.cancel()
			return
		}
		time.Sleep(max(watchEvery, spread(w.resting.Add(1), time.Until(w.deadline))))
		w.resting.Add(-1)
	}
}

func (w *watch) late() bool { return time.Now().After(w.deadline) }

// keepsItsLease says whether the worker has taken no lease since its route was told, and isn't taking one.
// The tenant may have slept since, and asking others while it reopens would start a rival opening.
func (w *watch) keepsItsLease() bool {
	ctx, cancel := context.WithTimeout(w.ctx, min(locateWait, time.Until(w.deadline)))
	defer cancel()
	route, err := w.locate(ctx, w.node, w.tenant)
	if route.Writer == w.node && route.Lease > w.route.Lease {
		w.route = route
		return false
	}
	return err == nil
}

// spread returns the time over which so many waiting attempts take a step, with at most left to spare.
func spread(attempts int64, left time.Duration) time.Duration {
	return max(0, min(time.Duration(attempts)*crowdGap, maxSpread, left))
}

// successor returns the route of the worker's successor, if one is found before the deadline.
func (w *watch) successor(ctx context.Context) lease.Route {
	if w.congestion.present() {
		return lease.Route{}
	}
	others := w.fallbacks(w.tenant, w.route)
	asked := others[slices.IndexFunc(others, func(node string) bool {
		return node == w.self || node != w.node && w.reachable(node) && !w.late() && w.prober.answers(node)
	})]
	if w.late() {
		return lease.Route{}
	}
	ctx, cancel := context.WithTimeout(ctx, min(locateWait, time.Until(w.deadline)))
	defer cancel()
	route, err := w.locate(ctx, asked, w.tenant)
	if err != nil || route.Writer == w.node || route.Lease <= w.route.Lease {
		return lease.Route{}
	}
	return route
}

func (r *Router) locate(ctx context.Context, node, tenant string) (lease.Route, error) {
	if node == r.self {
		return r.Locate(ctx, tenant)
	}
	answer, err := r.exchange(ctx, node, locate, &call.Request{Tenant: tenant}, lease.Route{})
	return answer.Route, err
}

// ping ends when the worker answers, or when the transport gives up on it.
func (r *Router) ping(node string) (answered bool) {
	_, err := r.Peers.Call(context.Background(), node, peer.Forward, []byte{byte(ping)})
	return err == nil
}
