// Package routing makes a worker's decisions about a request for a tenant that it may not write: whom
// to ask, how long to wait for them, and what the client may be told in the end (E3, E4, L3).
//
// It has no goroutine, socket or clock. Package router carries its decisions out, and so does the
// simulation. Times are readings of one monotonic clock.
package routing

import (
	"slices"
	"sync/atomic"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
	"paddock/internal/base/search"
)

// Peers says how the other workers seem. No method may block.
type Peers interface {
	// Reachable is false while a message to the worker would be dropped.
	Reachable(node string) bool
	// Late says whether the worker has left a probe unanswered for too long. Asking sends one.
	Late(node string) bool
	// KnownLate is Late, but sends no first probe.
	KnownLate(node string) bool
	// Absent is KnownLate, but sends no probe at all.
	Absent(node string) bool
	// Congested says that many workers are late at once, so that it is the network that is slow. To ask
	// others would then start connections, heartbeats and reads of heads, and slow it more.
	Congested() bool
	// Lagging says that round trips to most nodes take longer than on a healthy network.
	Lagging() bool
	// Together says whether two workers may fail together, while this one goes on.
	Together(a, b string) bool
}

// A Table is what one worker knows of where tenants are. All of it is only a hint. It is safe for
// concurrent use, if Peers is.
type Table struct {
	Self   string
	Peers  Peers
	Routes *hint.Cache[string, lease.Route]
	Hold   time.Duration // how long a request may wait in all
	// Searches pause by [Pauses].
	Searches *search.Table[Sought, lease.Route]
	// Relay, if set, returns a worker that should pass an attempt on to node, or "" if it should go straight there.
	Relay func(node string) string
	// Local, if set, says whether a worker is in this one's zone, and that has room for its callers' cold tenants.
	Local func(node string) bool

	homes    atomic.Pointer[placement.Homes]
	slow     atomic.Pointer[[]string]
	stopping atomic.Bool
}

// SetHomes gives the workers that may open cold tenants. It must come before any other call.
func (t *Table) SetHomes(workers []placement.Worker) *placement.Homes {
	homes := placement.NewHomes(workers)
	t.homes.Store(homes)
	return homes
}

// SetSlow gives the workers that are out of service for being slow.
func (t *Table) SetSlow(workers []string) { t.slow.Store(&workers) }

// SetStopping says that this worker is about to end.
func (t *Table) SetStopping() { t.stopping.Store(true) }

// deserted says whether to hold a request would only keep this worker from ending, since no other takes tenants.
func (t *Table) deserted() bool {
	if !t.stopping.Load() || slices.ContainsFunc(t.homes.Load().Names, t.reachable) {
		return false
	}
	slow := t.slow.Load()
	return slow == nil || !slices.ContainsFunc(*slow, t.reachable)
}

func (t *Table) isSlow(node string) bool {
	slow := t.slow.Load()
	return slow != nil && slices.Contains(*slow, node)
}

// Homes returns a name's homes, best first.
func (t *Table) Homes(name string) []string { return t.homes.Load().Of(name) }

// Learn remembers a route, unless a later one is known.
func (t *Table) Learn(tenant string, route lease.Route) {
	if known, _ := t.Routes.Get(tenant); route.Lease > known.Lease {
		t.Routes.Put(tenant, route)
		t.Searches.Found(Sought{tenant: tenant}, route)
	}
}

// Sought says which requests can search for each other: a tenant's SQL, its calls of one other kind, or its attempts that wait at one worker.
type Sought struct {
	tenant string
	op     call.Op
	at     string
}

// A Turn lets a request go on that was parked in a search.
type Turn = search.Turn[Sought, lease.Route]

// A Parking is a request's wait for its [Turn].
type Parking struct {
	Sought
	search.Request
	Longest time.Duration // 0 if there is no such wait
}

// fallbacks returns who can find or replace the route's writer, best first. A home in the writer's failure
// domain comes last, since it may have failed with it, and would cost a wait of its own.
func (t *Table) fallbacks(tenant string, route lease.Route) []string {
	var apart, beside []string
	for _, home := range t.Homes(tenant) {
		if route.Writer != "" && t.Peers.Together(home, route.Writer) {
			beside = append(beside, home)
		} else {
			apart = append(apart, home)
		}
	}
	return slices.Concat(route.Standbys, apart, []string{t.Self}, beside)
}

// localFirst moves the first of the workers that should open this zone's cold tenants to the front.
func (t *Table) localFirst(workers []string) {
	if t.Local == nil {
		return
	}
	if i := slices.IndexFunc(workers, t.Local); i > 0 {
		local := workers[i]
		copy(workers[1:], workers[:i])
		workers[0] = local
	}
}

// LacksWriter says whether a route names no writer, or another worker that doesn't answer.
func (t *Table) LacksWriter(route lease.Route) bool {
	return route.Writer == "" || route.Writer != t.Self &&
		(!t.Peers.Reachable(route.Writer) || t.Peers.Absent(route.Writer) && !t.Peers.Congested()) // or a flood would rank as failovers
}

func (t *Table) reachable(node string) bool { return node == t.Self || t.Peers.Reachable(node) }

// A Mode says what the sender of an attempt wants done with it.
type Mode byte

// The modes.
const (
	Direct Mode = iota + 1 // serve it, or say who can
	First                  // the same, but a route from memory will do, which saves storage a read for each stale hint
	Relay                  // serve it, or pass it on: the sender can't reach the writer (L3)
)

// Redirect returns the refusal of a forwarded attempt that this worker needn't even try, or nil.
func (t *Table) Redirect(tenant string, mode Mode) *call.Refusal {
	if mode != First {
		return nil
	}
	if route, ok := t.Routes.Get(tenant); ok && route.Writer != t.Self {
		return call.Elsewhere(route)
	}
	return nil
}

// Tried takes in what this worker made of a forwarded attempt. If the attempt is to be passed on, it
// returns the route to take.
func (t *Table) Tried(tenant string, mode Mode, answer lease.Route, err error) (route lease.Route, relay bool) {
	route = answer
	if err != nil {
		route = lease.Route{}
		if refusal := call.AsRefusal(err); refusal.Code == api.Unavailable {
			route = refusal.Route
		}
	}
	if route.Writer == "" {
		return route, false
	}
	t.Learn(tenant, route)
	return route, err != nil && mode == Relay && route.Writer != t.Self && t.reachable(route.Writer)
}
