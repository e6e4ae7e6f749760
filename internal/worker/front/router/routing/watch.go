package routing

import (
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/search"
	"paddock/internal/base/timing"
)

const (
	// watchAfter is how long most attempts go unanswered before their first look.
	watchAfter = 100 * time.Millisecond
	// lookEvery is just enough for one look's probe to be late at the next.
	lookEvery = timing.Probe + 5*time.Millisecond
	// A worker that is alive this long after the deadline has stopped waiting, and is running the SQL.
	overrun = 500 * time.Millisecond
	// A larger body may rightly be long on its way, and probes late behind it.
	smallBody = 64 << 10
)

// A Watch looks after one slow attempt at another worker. It waits for as long as that worker is
// alive, since a long query is no failure. While the worker is silent, and now and then otherwise, it
// asks another who writes the tenant, and gives up as soon as that shows a better place for the request.
// A tenant's attempts at one worker take turns to ask, and share the answer.
type Watch struct {
	table        *Table
	node, tenant string
	route        lease.Route
	deadline     time.Duration
	needsLease   bool // node can't answer once another writes the tenant, and can't tell if it is cut off
	standsIn     bool // node is asked because the route's writer hasn't answered
	passes       bool // node is a relay, which keeps a watch of its own
	again        bool // see [Attempt]
	smallSQL     bool

	sentAt, askedAt time.Duration
	ran             time.Duration
	arrival         arrival
	silent          bool // node was, at the last look
	answering       bool
	proving         bool
	missed          int // questions in vain, those of the tenant's other attempts included
	turn            Turn
}

// An arrival is what probes have shown of when an attempt reached its worker, which counts the patience from then.
// On lagging links the attempt and its refusal may each queue for seconds, while answers to earlier probes keep coming.
type arrival byte

const (
	unprobed arrival = iota
	probed
	onTime
	delayed // by more than overrun, or perhaps so
)

func (w *Watch) noteArrival(now time.Duration) {
	switch {
	case w.table.Peers.Lagging():
		w.arrival = delayed
	case w.arrival == unprobed:
		w.arrival = probed
	case w.arrival != probed:
	case !w.silent:
		w.arrival = onTime
	case now-w.sentAt > overrun-lookEvery:
		w.arrival = delayed
	}
}

// Ran notes how long the attempt's SQL has run so far, which doesn't count against its deadline.
func (w *Watch) Ran(ran time.Duration) { w.ran = ran }

// Answering notes that the answer has begun to arrive. Probes may then be late for being queued behind it.
func (w *Watch) Answering() { w.answering = true }

// Proving notes that the whole answer has come, and waits for its proof (C8). So no SQL is running any more.
func (w *Watch) Proving() { w.proving = true }

// NewWatch returns the watch of an attempt.
func (t *Table) NewWatch(a Attempt, req *call.Request, now time.Duration) Watch {
	node, route, passes := a.Node, a.Route, a.Target != ""
	return Watch{
		table: t, node: node, tenant: req.Tenant, route: route, deadline: a.Deadline, passes: passes, again: a.again,
		needsLease: req.Op.SQL() && node == route.Writer, standsIn: route.Writer != "" && node != route.Writer && !passes,
		smallSQL: req.Op.SQL() && len(req.Body) <= smallBody, sentAt: now, askedAt: now,
	}
}

// FirstLook returns how long the attempt may go unanswered before the first [Watch.Look]. A worker that
// stands in for the writer most likely has thousands of takeovers to do, and asking about each would delay them.
func (w *Watch) FirstLook() time.Duration {
	if w.standsIn {
		return max(watchAfter, min(timing.Deposed, w.deadline-w.askedAt))
	}
	return watchAfter
}

// An Action is what to do next about a slow attempt.
type Action struct {
	Kind ActionKind
	Node string        // to ask
	Time time.Duration // to wait, or to give Node

	Parking Parking
}

// An ActionKind says what an Action means.
type ActionKind byte

// The kinds of action.
const (
	Wait   ActionKind = iota // and then look again
	Park                     // and pass the turn to [Watch.Resume], or look again if none comes
	Locate                   // ask who writes the tenant, and pass the answer to [Watch.Located]
	GiveUp                   // end the attempt with [Watch.Refusal]
	Trust                    // look no more: only the transport's longer silence ends the attempt now
)

// Look says what to do while the attempt has no answer.
func (w *Watch) Look(now time.Duration) Action {
	peers, left := w.table.Peers, w.deadline+w.ran-now
	w.silent = peers.Late(w.node)
	w.noteArrival(now)
	switch {
	case w.silent && left <= 0 && !w.answering, w.proving && left < -overrun:
		return Action{Kind: GiveUp}
	case left < -overrun && w.arrival == delayed && w.smallSQL && w.ran == 0 && !w.answering:
		return Action{Kind: GiveUp} // it still waits there, by a deadline that is as much later, or its refusal is on its way
	case left < -overrun:
		return Action{Kind: Trust}
	case left <= 0, w.passes, !w.silent && (!w.needsLease || now-w.askedAt < timing.Deposed), peers.Congested():
		return Action{Kind: Wait, Time: lookEvery}
	}
	return Action{Kind: Park, Parking: Parking{w.sought(), search.Request{Missed: w.missed + 1}, left}}
}

func (w *Watch) sought() Sought { return Sought{tenant: w.tenant, at: w.node} }

// Resume takes in the turn that the attempt has waited for. A [Locate] must be followed by [Watch.Located].
func (w *Watch) Resume(turn Turn, now time.Duration) Action {
	w.turn, w.missed, w.askedAt = turn, max(w.missed, turn.Missed), now
	if turn.Found {
		return w.Located(turn.Where, nil)
	}
	peers, left := w.table.Peers, w.deadline+w.ran-now
	others := w.table.fallbacks(w.tenant, w.route)
	i := slices.IndexFunc(others, func(node string) bool {
		return node == w.table.Self || node != w.node && peers.Reachable(node) && !peers.Late(node)
	})
	return Action{Kind: Locate, Node: others[i], Time: min(timing.Locate, left)}
}

// Located takes in the answer to a Locate. A route with no writer says that the tenant is cold, or
// that its writer has failed: a request would then have it taken over, which asking didn't. That is no news
// about a worker that stands in: it is late because it is busy, and a second request would only start a rival.
// Nor is it about a writer that has seemed to fail once already: if that runs only in fits, it would find each attempt cancelled.
func (w *Watch) Located(route lease.Route, err error) Action {
	succeeded := route.Writer != "" && route.Writer != w.node && route.Lease > w.route.Lease
	if err != nil || !succeeded && (route.Writer != "" || !w.silent || w.standsIn || w.again) {
		w.turn.Miss()
		return Action{Kind: Wait, Time: watchAfter}
	}
	if w.turn.Taken() {
		w.table.Searches.Found(w.sought(), route)
	}
	w.route = route
	return Action{Kind: GiveUp}
}

// Refusal speaks for an attempt that was given up, and that ended with err.
func (w *Watch) Refusal(err error) *call.Refusal {
	refusal := &call.Refusal{Code: api.OutcomeUnknown, Message: w.node + " didn't answer"}
	if w.route.Writer != w.node {
		refusal.Route = w.route
	}
	if err != nil && call.AsRefusal(err).NeverRan() {
		refusal.Code = api.Unavailable
	}
	return refusal
}
