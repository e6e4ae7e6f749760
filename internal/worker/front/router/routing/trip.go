package routing

import (
	"cmp"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/backoff"
	"paddock/internal/base/call"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/search"
	"paddock/internal/base/timing"
)

// Pauses are between a search's rounds: about ten a second, however long the trouble lasts and however many requests wait.
var Pauses = backoff.Policy{First: 2 * time.Millisecond, Last: 128 * time.Millisecond}

// A Trip is all the attempts of one request. They come in rounds. A round asks the writer, then its
// standbys, and then, only if none of them knows a writer within reach, the tenant's homes and this worker.
// Between rounds the request is parked in its tenant's search, whose requests take turns.
//
// Its caller takes the step that Next returns, and tells it how each attempt or wait ends.
type Trip struct {
	table         *Table
	req           *call.Request
	now, deadline time.Duration
	route         lease.Route  // the latest that anyone has told
	began         lease.Number // the route's, at first
	missed        int          // rounds in vain, its search's included
	turn          Turn         // the latest
	parks         bool         // its next step is to wait for a turn
	parked        bool         // it has done so
	// In this round it asks beyond the standbys that name a writer out of its reach. Each of those others reads the head.
	thorough bool
	reruns   timing.Reruns

	asking    string
	unheard   string   // the last writer that left an attempt unanswered
	asked     []string // in this round
	confirmed bool     // in this round, somebody named a writer that was asked already
	last      *call.Refusal
	reason    string // from the last refusal that did more than name another worker
	hopeless  bool   // no other attempt could do better than the last
	doubt     bool   // some attempt may yet commit
	relaying  bool   // a writer was out of reach, so whoever is asked may pass the request on
	restamped bool
	detoured  bool // see [Trip.detour]
	passed    bool // the last attempt went through a relay
	straight  bool // one that did may have failed for that reason, so no other does
}

// An Attempt is one sending of a request.
type Attempt struct {
	Node     string
	Target   string // if set, Node is only a relay, and makes the attempt at this worker
	Mode     Mode
	Route    lease.Route // as far as it is known
	Deadline time.Duration

	again bool // Node left an earlier one unanswered, and is still said to be the writer
}

// A Step is an attempt, or else a wait for its turn. With neither, the trip ends with [Trip.GiveUp].
type Step struct {
	Attempt
	Parking Parking
}

// NewTrip returns the trip of a request that has a key and its patience. The trip keeps that patience,
// and the request's Seen, up to date for each attempt.
func (t *Table) NewTrip(req *call.Request, route lease.Route, now time.Duration) Trip {
	trip := Trip{table: t, req: req, deadline: now + req.Patience, route: route, began: route.Lease, thorough: true}
	trip.parks = t.Searches.Open() > 0 && !req.SQL.InTransaction() && t.LacksWriter(route) && t.Searches.Joins(trip.sought())
	return trip
}

func (t *Trip) sought() Sought {
	if t.req.Op.SQL() {
		return Sought{tenant: t.req.Tenant}
	}
	return Sought{tenant: t.req.Tenant, op: t.req.Op}
}

// Next returns the next step.
func (t *Trip) Next(now time.Duration) Step {
	t.now = now
	if t.last != nil || t.parked {
		t.req.Patience = t.deadline - now
		if t.hopeless || t.req.Patience <= t.table.Hold/100 {
			return Step{}
		}
	}
	if t.parks {
		return t.park()
	}
	t.asking = t.next()
	if t.asking == "" {
		return t.endRound()
	}
	if !t.doubt {
		t.req.Seen = t.route.Lease
	}
	a := Attempt{Node: t.asking, Mode: t.mode(t.asking), Route: t.route, Deadline: t.deadline, again: t.asking == t.unheard}
	if via := t.relay(); via != "" {
		a.Node, a.Target = via, t.asking
	}
	t.passed = a.Target != ""
	return Step{Attempt: a}
}

func (t *Trip) relay() string {
	if t.table.Relay == nil || t.asking == t.table.Self || t.straight || t.relaying || !t.req.Op.Pipeline() || len(t.req.Body) > smallBody {
		return ""
	}
	return t.table.Relay(t.asking)
}

func (t *Trip) endRound() Step {
	if t.table.deserted() {
		t.hopeless = true
		return Step{}
	}
	t.asked, t.confirmed = t.asked[:0], false
	t.missed++
	return t.park()
}

func (t *Trip) park() Step {
	t.turn.Miss()
	t.parks, t.parked = false, true
	r := search.Request{Missed: t.missed, ThoroughAt: t.turn.ThoroughAt, First: t.req.SQL.InTransaction()}
	return Step{Parking: Parking{t.sought(), r, max(t.deadline-t.now-t.table.Hold/100, 1)}}
}

// Resume takes in the turn that the request has waited for.
func (t *Trip) Resume(turn Turn) {
	t.turn, t.missed, t.thorough = turn, max(t.missed, turn.Missed), turn.Thorough
	known, _ := t.table.Routes.Get(t.req.Tenant)
	for _, route := range []lease.Route{turn.Where, known} {
		if route.Lease > t.route.Lease && route.Writer != "" {
			t.follow(route)
		}
	}
}

// Refused takes in why the last attempt has no answer. The time for which its SQL ran was no wait.
func (t *Trip) Refused(r *call.Refusal) {
	t.deadline += t.reruns.Refund(t.req.Ran)
	t.req.Ran = 0
	if t.passed && r.Route.Writer == "" && (r.Code == api.Unavailable || r.Code == api.OutcomeUnknown) {
		t.straight = true
	} else {
		t.asked = append(t.asked, t.asking)
		if r.Code == api.OutcomeUnknown && t.asking == t.route.Writer {
			// A silent writer's attempts all end at once, and thousands may go on to its standbys.
			t.unheard, t.parks = t.asking, t.asking != t.table.Self && t.table.Peers.Absent(t.asking)
		}
	}
	t.hopeless = !t.goOn(r)
}

// Answered ends the trip, with the route that its answer came by.
func (t *Trip) Answered(route lease.Route) {
	switch {
	case route.Writer == "": // it went cold, or was deleted
		t.table.Routes.Delete(t.req.Tenant)
	case t.last != nil || t.parked || route.Lease != t.route.Lease || len(route.Standbys) > len(t.route.Standbys):
		t.table.Routes.Put(t.req.Tenant, route)
	default:
		return
	}
	if t.turn.Taken() || route.Lease > t.began {
		t.table.Searches.Found(t.sought(), route)
	}
}

// GiveUp ends a trip that has no answer, and returns its [Trip.Verdict]. Whatever has ended it for good may well end those that are parked.
func (t *Trip) GiveUp() *call.Refusal {
	if t.hopeless && t.turn.Taken() {
		t.table.Searches.Found(t.sought(), t.route)
	}
	t.turn.Drop()
	return t.Verdict()
}

// InDoubt says whether some attempt may yet commit.
func (t *Trip) InDoubt() bool { return t.doubt }

// next returns the next worker to ask in this round, or "".
func (t *Trip) next() string {
	if standby := t.detour(); standby != "" {
		t.detoured = true
		return standby
	}
	if t.worthAsking(t.route.Writer) {
		return t.route.Writer
	}
	candidates := t.route.Standbys
	if t.route.Writer != "" && t.table.Peers.Congested() {
		if !t.searches() { // a writer may die in an overload too, and its standbys answer from memory
			return ""
		}
	} else if !t.confirmed || t.searches() { // its standbys may be as cut off from it, or out of date
		candidates = t.table.fallbacks(t.req.Tenant, t.route)
		if t.route.Writer == "" && t.req.Op.SQL() && !api.IsPast(t.req.Tenant) { // a read-only name has no route to keep its transactions in one place
			t.table.localFirst(candidates)
		}
	}
	for _, node := range candidates {
		// With no writer known, any home can find one, so a silent one isn't worth a wait. Nor is it once another has named the writer.
		dispensable := t.route.Writer == "" || t.confirmed
		if t.worthAsking(node) && (!dispensable || node == t.table.Self || !t.table.Peers.KnownLate(node) && !t.table.isSlow(node)) {
			return node
		}
	}
	return ""
}

// detour returns a standby or a home to ask, once, ahead of a slow writer. That has most likely handed the
// tenant over, and would be slow to say so to each worker for each tenant.
func (t *Trip) detour() string {
	if t.detoured || t.route.Writer == t.table.Self || !t.table.isSlow(t.route.Writer) {
		return ""
	}
	for _, node := range t.table.fallbacks(t.req.Tenant, t.route) {
		if !t.table.isSlow(node) && t.worthAsking(node) {
			return node
		}
	}
	return ""
}

// cutOff says whether only a relay can reach the writer.
func (t *Trip) cutOff() bool { return t.route.Writer != "" && !t.table.reachable(t.route.Writer) }

func (t *Trip) searches() bool { return t.cutOff() && t.thorough }

func (t *Trip) worthAsking(node string) bool {
	return node != "" && !slices.Contains(t.asked, node) && t.table.reachable(node)
}

func (t *Trip) mode(node string) Mode {
	t.relaying = t.relaying || t.cutOff()
	switch {
	case t.last == nil && (t.route.Writer == "" || node == t.route.Writer):
		return First
	case t.relaying:
		return Relay
	default:
		return Direct
	}
}

// goOn takes in a refusal, and says whether another attempt could do better.
func (t *Trip) goOn(r *call.Refusal) bool {
	t.last = r
	t.doubt = t.doubt || !r.NeverRan() && !fault.Off(fault.E4)
	t.req.Throttled = t.req.Throttled && !t.doubt // shedding it would only bring it back
	if r.Route.Writer != "" {
		t.follow(r.Route)
	} else if t.reason == "" || t.deadline-t.now > timing.Silence { // a later attempt may only have run out of time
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

func (t *Trip) follow(route lease.Route) {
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
func (t *Trip) restamp(clock int64) bool {
	if t.doubt || t.restamped || t.req.Key.Class == receipt.Stamped {
		return false
	}
	t.req.Key.Stamp, t.restamped, t.asked = clock, true, t.asked[:0]
	return true
}

// Verdict says "not applied" only if no attempt can ever commit (E4).
func (t *Trip) Verdict() *call.Refusal {
	r := t.last
	switch {
	case r == nil && t.cutOff():
		return outOfReach(t.route.Writer)
	case r == nil && t.parked:
		return call.Refuse(api.Unavailable, "no writer could take the request in time: the tenant's other requests found none")
	case r == nil:
		return call.Refuse(api.Unavailable, "no worker can be reached")
	case t.doubt && t.matters(r):
		return &call.Refusal{Code: api.OutcomeUnknown, Message: "the request may or may not have been applied: " + r.Message}
	case r.Route.Writer != "" && !t.table.reachable(r.Route.Writer):
		return outOfReach(r.Route.Writer)
	case r.Code == api.Unavailable || r.Code == api.OutcomeUnknown:
		return call.Refuse(api.Unavailable, "no writer could take the request in time: %s", cmp.Or(t.reason, r.Message))
	default:
		return r
	}
}

func outOfReach(writer string) *call.Refusal {
	return call.Refuse(api.Unavailable, "the tenant's writer, %s, can't be reached, and no standby has taken over", writer)
}

// matters says whether an attempt in doubt could make the refusal untrue.
func (t *Trip) matters(r *call.Refusal) bool {
	deleted := t.req.Op == call.Delete && r.Code == api.TenantNotFound
	return !deleted && !t.req.Grant.ReadOnly && t.req.Op != call.Export
}
