package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
)

// The pause between rounds doubles from the first to the last. That is each request's retry budget:
// about ten rounds a second, however long the trouble lasts.
const (
	firstPause = 2 * time.Millisecond
	lastPause  = 128 * time.Millisecond
)

// searchEvery is how often a request asks beyond the standbys that name a writer out of its reach.
// Each of those others reads the head.
const searchEvery = time.Second

// A trip is all the attempts of one request. They come in rounds. A round asks the writer, then its
// standbys, and then, only if none of them knows a writer within reach, the tenant's homes and this worker.
type trip struct {
	*Router
	req      *call.Request
	deadline time.Time
	route    lease.Route // the latest that anyone has told
	searchAt time.Time   // see searchEvery

	asked     []string // in this round
	confirmed bool     // in this round, somebody named a writer that was asked already
	last      *call.Refusal
	reason    string // from the last refusal that did more than name another worker
	doubt     bool   // some attempt may yet commit
	relaying  bool   // a writer was out of reach, so whoever is asked may pass the request on
	restamped bool
	early     error // what ended a first attempt that was made ahead of the first round
}

func (r *Router) travel(ctx context.Context, req *call.Request) (call.Answer, error) {
	t := r.newTrip(ctx, req, r.recall(req.Tenant))
	return t.rounds(ctx)
}

func (r *Router) newTrip(ctx context.Context, req *call.Request, route lease.Route) trip {
	req.Patience = cmp.Or(req.Patience, r.Hold)
	t := trip{Router: r, req: req, deadline: time.Now().Add(req.Patience), route: route}
	if limit, ok := ctx.Deadline(); ok && limit.Before(t.deadline) {
		t.deadline, req.Patience = limit, time.Until(limit)
	}
	return t
}

// startHere is rounds for a route that names this worker. It never blocks.
func (t *trip) startHere(ctx context.Context, done func(call.Answer, error)) {
	t.req.Seen = t.route.Lease
	t.Local.Start(ctx, t.req, func(answer call.Answer, err error) {
		if t.early = err; err != nil {
			go func() { done(t.rounds(ctx)) }()
			return
		}
		t.remember(answer.Route)
		done(answer, nil)
	})
}

func (t *trip) rounds(ctx context.Context) (call.Answer, error) {
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		if answer, done, err := t.round(ctx); done {
			return answer, err
		}
		if t.searches() {
			t.searchAt = time.Now().Add(searchEvery)
		}
		if !t.wait(ctx, pause/2+rand.N(pause/2)) {
			return call.Answer{}, t.verdict()
		}
	}
}

func (t *trip) round(ctx context.Context) (_ call.Answer, done bool, _ error) {
	t.asked, t.confirmed = t.asked[:0], false
	for node := t.next(); node != ""; node = t.next() {
		answer, err := t.ask(ctx, node)
		if err == nil {
			t.remember(answer.Route)
			return answer, true, nil
		}
		t.asked = append(t.asked, node)
		if !t.goOn(call.AsRefusal(err)) || !t.timeLeft(ctx) {
			return call.Answer{}, true, t.verdict()
		}
	}
	return call.Answer{}, false, nil
}

func (t *trip) ask(ctx context.Context, node string) (call.Answer, error) {
	if err := t.early; err != nil {
		t.early = nil
		return call.Answer{}, err
	}
	if t.doubt {
		t.resends.Inc()
	} else {
		t.req.Seen = t.route.Lease
	}
	return t.attempt(ctx, node, t.mode(node), t.req, t.route, t.deadline)
}

// next returns the next worker to ask in this round, or "".
func (t *trip) next() string {
	if t.worthAsking(t.route.Writer) {
		return t.route.Writer
	}
	if t.route.Writer != "" && t.congestion.present() {
		return ""
	}
	candidates := t.route.Standbys
	if !t.confirmed || t.searches() { // its standbys may be as cut off from it, or out of date
		candidates = t.fallbacks(t.req.Tenant, t.route)
	}
	if t.route.Writer == "" { // any home can find the writer, so a silent one isn't worth a wait
		candidates = slices.DeleteFunc(slices.Clone(candidates), t.prober.silent)
	}
	if i := slices.IndexFunc(candidates, t.worthAsking); i >= 0 {
		return candidates[i]
	}
	return ""
}

// cutOff says whether only a relay can reach the writer.
func (t *trip) cutOff() bool { return t.route.Writer != "" && !t.reachable(t.route.Writer) }

func (t *trip) searches() bool { return t.cutOff() && time.Now().After(t.searchAt) }

func (t *trip) worthAsking(node string) bool {
	return node != "" && !slices.Contains(t.asked, node) && t.reachable(node)
}

func (t *trip) mode(node string) mode {
	switch t.relaying = t.relaying || t.cutOff(); {
	case t.last == nil && (t.route.Writer == "" || node == t.route.Writer):
		return first
	case t.relaying:
		return relay
	default:
		return direct
	}
}

// goOn takes in a refusal, and says whether another attempt could do better.
func (t *trip) goOn(r *call.Refusal) bool {
	t.last = r
	t.doubt = t.doubt || !r.NeverRan()
	if r.Route.Writer != "" {
		t.follow(r.Route)
	} else {
		t.reason = r.Message
	}
	switch r.Code {
	case api.Unavailable, api.OutcomeUnknown:
		return true
	case api.Overloaded:
		t.confirmed = true
		return t.doubt // only the writer can end the doubt
	case api.TenantNotFound:
		if r.Route.Writer == "" || t.doubt {
			return false
		}
		t.last = call.Elsewhere(r.Route) // the name was used again, and no attempt has run on an earlier tenant
		return true
	case api.KeyExpired:
		return t.restamp(r.Clock)
	default:
		return false
	}
}

func (t *trip) follow(route lease.Route) {
	switch {
	case route.Lease > t.route.Lease:
		t.route, t.asked, t.confirmed = route, t.asked[:0], false
	case t.worthAsking(route.Writer):
		// An older lease, so ours may be from a head that never settled. Keep the number, so
		// that two workers who point at each other can't keep a round going.
		t.route.Writer, t.route.Standbys = route.Writer, route.Standbys
	case route.Lease == t.route.Lease && (route.Writer != t.route.Writer || len(route.Standbys) > len(t.route.Standbys)):
		t.route, t.confirmed = route, true // back from an older lease, or told of more standbys
	default:
		t.confirmed = true
	}
}

// restamp corrects a stamp that came from this worker's wrong clock. That is safe, despite E5,
// while no attempt has run.
func (t *trip) restamp(clock int64) bool {
	if t.doubt || t.restamped || t.req.Key.Class == receipt.Stamped {
		return false
	}
	t.req.Key.Stamp, t.restamped, t.asked = clock, true, t.asked[:0]
	return true
}

func (t *trip) remember(route lease.Route) {
	switch {
	case route.Writer == "": // it went cold, or was deleted
		t.routes.Delete(t.req.Tenant)
	case t.last != nil || route.Lease != t.route.Lease:
		t.routes.Put(t.req.Tenant, route)
	}
}

// wait pauses between rounds, and says whether there is time and room for another.
func (t *trip) wait(ctx context.Context, pause time.Duration) bool {
	defer t.held.Add(-1)
	if t.held.Add(1) > maxHeld {
		return false
	}
	ctxtime.Sleep(ctx, pause)
	return t.timeLeft(ctx)
}

func (t *trip) timeLeft(ctx context.Context) bool {
	t.req.Patience = time.Until(t.deadline)
	return t.req.Patience > t.Hold/100 && ctx.Err() == nil
}

// verdict says "not applied" only if no attempt can ever commit (E4).
func (t *trip) verdict() *call.Refusal {
	r := t.last
	switch {
	case r == nil:
		return call.Refuse(api.Unavailable, "no worker can be reached")
	case t.doubt && t.matters(r):
		return &call.Refusal{Code: api.OutcomeUnknown, Message: "the request may or may not have been applied: " + r.Message}
	case r.Route.Writer != "" && !t.reachable(r.Route.Writer):
		return call.Refuse(api.Unavailable, "the tenant's writer, %s, can't be reached, and no standby has taken over", r.Route.Writer)
	case r.Code == api.Unavailable || r.Code == api.OutcomeUnknown:
		return call.Refuse(api.Unavailable, "no writer could take the request in time: %s", cmp.Or(t.reason, r.Message))
	default:
		return r
	}
}

// matters says whether an attempt in doubt could make the refusal untrue.
func (t *trip) matters(r *call.Refusal) bool {
	deleted := t.req.Op == call.Delete && r.Code == api.TenantNotFound
	return !deleted && !t.req.Grant.ReadOnly && t.req.Op != call.Export
}

// fallbacks returns who can find or replace the route's writer, best first.
func (r *Router) fallbacks(tenant string, route lease.Route) []string {
	return slices.Concat(route.Standbys, r.homes.Load().of(tenant), []string{r.self})
}

func (r *Router) reachable(node string) bool { return node == r.self || r.Peers.Reachable(node) }
