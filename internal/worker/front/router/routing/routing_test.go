package routing

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/placement"
	"paddock/internal/base/search"
	"paddock/internal/base/timing"
)

type fakePeers struct {
	late, dead string
	congested  bool
	lagging    bool
}

func (p fakePeers) Reachable(node string) bool { return node != p.dead }
func (p fakePeers) Late(node string) bool      { return node == p.late }
func (p fakePeers) KnownLate(node string) bool { return node == p.late }
func (p fakePeers) Absent(node string) bool    { return node == p.late }
func (p fakePeers) Congested() bool            { return p.congested }
func (p fakePeers) Lagging() bool              { return p.lagging }
func (fakePeers) Together(a, b string) bool    { return a[0] == b[0] }

func newTable(peers fakePeers, homes ...string) *Table {
	t := &Table{Self: "a", Peers: peers, Routes: hint.New[string, lease.Route](8), Hold: timing.Hold}
	t.Searches = search.New[Sought, lease.Route](search.RealTime(Pauses))
	t.SetHomes(placement.Apart(homes...))
	return t
}

func request() *call.Request {
	return &call.Request{Tenant: "acme", Op: call.PipelineV2, Patience: timing.Hold}
}

var onB = lease.Route{Lease: 1, Writer: "b", Standbys: []string{"c", "d"}}

// look gives a watch its turn at once.
func look(w *Watch, now time.Duration) Action {
	action := w.Look(now)
	if action.Kind == Park {
		return w.Resume(Turn{}, now)
	}
	return action
}

// travel takes a trip to its end, and says whether it was answered. It must run in a bubble of package synctest.
func travel(t *testing.T, table *Table, req *call.Request, route lease.Route, ask func(node string) (lease.Route, *call.Refusal)) bool {
	start := time.Now()
	for trip := table.NewTrip(req, route, 0); ; {
		switch step := trip.Next(time.Since(start)); {
		case step.Node != "":
			found, refusal := ask(step.Node)
			if refusal == nil {
				trip.Answered(found)
				return true
			}
			trip.Refused(refusal)
		case step.Parking.Longest > 0:
			turn, _ := table.Searches.Wait(t.Context(), step.Parking.Sought, step.Parking.Request, step.Parking.Longest)
			trip.Resume(turn)
		default:
			_ = trip.GiveUp()
			return false
		}
	}
}

func TestOnASlowNetworkADeadWritersStandbysAreStillAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked []string
		req := request()
		req.Patience = 3 * timing.Silence / 2
		travel(t, newTable(fakePeers{dead: "b", congested: true}, "e"), req, onB, func(node string) (lease.Route, *call.Refusal) {
			asked = append(asked, node)
			return lease.Route{}, call.Elsewhere(onB)
		})
		if want := []string{"c", "d", "c", "d"}; !slices.Equal(asked, want) {
			t.Errorf("it asked %v, want %v", asked, want)
		}
	})
}

func TestAStoppingWorkerHoldsARequestOnlyIfAnotherCouldTakeIt(t *testing.T) {
	for _, c := range []struct {
		stopping, holds bool
		homes           []string
	}{{false, true, nil}, {true, true, []string{"dead", "c"}}, {true, false, []string{"dead"}}, {true, false, nil}} {
		table := newTable(fakePeers{dead: "dead"}, c.homes...)
		if c.stopping {
			table.SetStopping()
		}
		trip := table.NewTrip(request(), lease.Route{}, 0)
		step := trip.Next(0)
		for ; step.Node != ""; step = trip.Next(0) {
			trip.Refused(call.Refuse(api.Unavailable, "it is draining"))
		}
		if holds := step.Parking.Longest > 0; holds != c.holds || trip.Verdict().Code != api.Unavailable {
			t.Errorf("%+v: got %+v and %v", c, step, trip.Verdict())
		}
	}
}

// A tenant's three homes may all be in the zone that is stopping, and a slow worker takes tenants when no other can.
func TestAStoppingWorkerHoldsARequestForWorkersThatAreNoHomes(t *testing.T) {
	for _, c := range []struct{ homes, slow []string }{
		{homes: []string{"dead", "dead", "dead", "c"}},
		{slow: []string{"c"}},
	} {
		table := newTable(fakePeers{dead: "dead"}, c.homes...)
		table.SetSlow(c.slow)
		table.SetStopping()
		for tenant := range strings.FieldsSeq("a b c d e f g h") {
			req := request()
			req.Tenant = tenant
			trip := table.NewTrip(req, lease.Route{}, 0)
			step := trip.Next(0)
			for ; step.Node != ""; step = trip.Next(0) {
				trip.Refused(call.Refuse(api.Unavailable, "it is moving"))
			}
			if step.Parking.Longest == 0 {
				t.Errorf("%+v: a request for %s was refused", c, tenant)
			}
		}
	}
}

func TestASilentHomeIsNotAsked(t *testing.T) {
	for late, want := range map[string]string{"": "c", "c": "a"} {
		trip := newTable(fakePeers{late: late}, "c").NewTrip(request(), lease.Route{}, 0)
		if got := trip.Next(0).Node; got != want {
			t.Errorf("with %q late, it asks %q, want %q", late, got, want)
		}
	}
}

func TestWhenAWatchGivesUp(t *testing.T) {
	onC := lease.Route{Lease: 2, Writer: "c"}
	for name, c := range map[string]struct {
		peers fakePeers
		now   time.Duration
		told  lease.Route
		err   error
		want  ActionKind
	}{
		"a slow query":                     {now: time.Second, told: onC, want: Wait},
		"a live writer that was deposed":   {now: timing.Deposed, told: onC, want: GiveUp},
		"a live writer that reopens":       {now: timing.Deposed, want: Wait},
		"a query that outlasts the hold":   {now: timing.Promise, told: onC, want: Trust},
		"a silent writer that others hear": {peers: fakePeers{late: "b"}, told: onB, want: Wait},
		"a silent writer that has failed":  {peers: fakePeers{late: "b"}, want: GiveUp},
		"a silent writer, and no word":     {peers: fakePeers{late: "b"}, err: errors.New("timeout"), want: Wait},
		"a silent writer, and no time":     {peers: fakePeers{late: "b"}, now: timing.Hold, told: onB, want: GiveUp},
		"a slow network":                   {peers: fakePeers{late: "b", congested: true}, told: onC, want: Wait},
	} {
		w := newTable(c.peers).NewWatch(Attempt{Node: "b", Route: onB, Deadline: timing.Hold}, request(), 0)
		action := look(&w, c.now)
		if action.Kind == Locate && action.Node == "c" {
			action = w.Located(c.told, c.err)
		}
		if action.Kind != c.want {
			t.Errorf("%s: got %+v, want kind %d", name, action, c.want)
		}
	}
}

func TestABusyStandbyKeepsItsRequestsUntilAnotherWrites(t *testing.T) {
	for want, told := range map[ActionKind]lease.Route{Wait: {}, GiveUp: {Lease: 2, Writer: "d"}} {
		w := newTable(fakePeers{late: "c"}).NewWatch(Attempt{Node: "c", Route: onB, Deadline: timing.Hold}, request(), 0)
		if first := w.FirstLook(); first < timing.Silence || look(&w, first).Kind != Locate {
			t.Fatalf("it first looks after %v, want a search after a second or more", first)
		}
		if got := w.Located(told, nil); got.Kind != want {
			t.Errorf("told of %+v: got %+v, want kind %d", told, got, want)
		}
	}
	if w := newTable(fakePeers{}).NewWatch(Attempt{Node: "c", Route: onB, Deadline: 2 * time.Second}, request(), time.Second); w.FirstLook() != time.Second {
		t.Errorf("with a second left, it first looks after %v", w.FirstLook())
	}
}

func TestASlowWritersStandbyIsAskedFirst(t *testing.T) {
	table := newTable(fakePeers{})
	table.SetSlow([]string{"b", "c"})
	for want, told := range map[string]lease.Route{"b": onB, "e": {Lease: 2, Writer: "e"}} {
		trip := table.NewTrip(request(), onB, 0)
		first := trip.Next(0).Node
		trip.Refused(call.Elsewhere(told))
		if second := trip.Next(0).Node; first != "d" || second != want {
			t.Errorf("it asks %s and then %s, want d and then %s", first, second, want)
		}
	}
}

func TestAHomeIsAskedAheadOfASlowWriterWhoseStandbysAreUnknown(t *testing.T) {
	table := newTable(fakePeers{}, "e")
	table.SetSlow([]string{"b"})
	trip := table.NewTrip(request(), lease.Route{Lease: 1, Writer: "b"}, 0)
	if first := trip.Next(0); first.Node != "e" || first.Mode != Direct {
		t.Errorf("its first attempt is %+v", first)
	}
}

func TestAnAnswerAddsTheStandbysToARoute(t *testing.T) {
	table := newTable(fakePeers{})
	trip := table.NewTrip(request(), lease.Route{Lease: 1, Writer: "b"}, 0)
	trip.Next(0)
	trip.Answered(onB)
	if route, _ := table.Routes.Get("acme"); len(route.Standbys) != 2 {
		t.Errorf("the route is %+v", route)
	}
}

func TestASilentWritersNeighboursAreAskedLast(t *testing.T) {
	table, route := newTable(fakePeers{late: "b1"}, "b1", "b2", "b3"), lease.Route{Lease: 1, Writer: "b1"}
	w := table.NewWatch(Attempt{Node: "b1", Route: route, Deadline: timing.Hold}, request(), 0)
	if action := look(&w, time.Second); action.Kind != Locate || action.Node != table.Self {
		t.Errorf("the watch goes on with %+v", action)
	}
	trip := table.NewTrip(request(), route, 0)
	trip.Next(0)
	trip.Refused(w.Refusal(nil))
	trip.Next(time.Second)
	trip.Resume(Turn{})
	if second := trip.Next(time.Second).Node; second != table.Self {
		t.Errorf("the second attempt goes to %s", second)
	}
}

func TestOnlyRunningTimeIsGivenBackAndOnlyTwice(t *testing.T) {
	const waited, ran = time.Second, 3 * time.Second
	req := request()
	trip := newTable(fakePeers{}).NewTrip(req, onB, 0)
	var now time.Duration
	trip.Next(now)
	for i, want := range []time.Duration{8 * time.Second, 7 * time.Second, 3 * time.Second} {
		now, req.Ran = now+waited+ran, ran
		trip.Refused(call.Elsewhere(lease.Route{Lease: lease.Number(i + 2), Writer: "c"}))
		if step := trip.Next(now); step.Node != "c" || req.Patience != want || req.Ran != 0 {
			t.Fatalf("after attempt %d it goes on with %+v and a patience of %v, want %v", i+1, step, req.Patience, want)
		}
	}
}

func TestARequestThatWasDelayedOnItsWayEndsInTime(t *testing.T) {
	for name, c := range map[string]struct {
		silentFrom, silentUntil, ran time.Duration
		lagUntil                     time.Duration
		body                         int
		want                         ActionKind
	}{
		"delayed, and still waiting":       {silentUntil: 1200 * time.Millisecond, want: GiveUp},
		"hardly delayed":                   {silentUntil: 300 * time.Millisecond, want: Trust},
		"a later hiccup":                   {silentFrom: time.Second, silentUntil: 2200 * time.Millisecond, want: Trust},
		"delayed, and then run":            {silentUntil: 1200 * time.Millisecond, ran: time.Second, want: Trust},
		"a large body":                     {silentUntil: 1200 * time.Millisecond, body: 1 << 20, want: Trust},
		"lagging links":                    {lagUntil: time.Minute, want: GiveUp},
		"links that lagged at first":       {lagUntil: time.Second, want: GiveUp},
		"lagging links, and SQL that runs": {lagUntil: time.Minute, ran: time.Second, want: Trust},
		"lagging links, and a large body":  {lagUntil: time.Minute, body: 1 << 20, want: Trust},
	} {
		table, req := newTable(fakePeers{}), request()
		req.Body = make([]byte, c.body)
		w := table.NewWatch(Attempt{Node: "b", Route: onB, Deadline: timing.Hold}, req, 0)
		w.Ran(c.ran)
		now, action := time.Duration(0), Action{Kind: Wait, Time: w.FirstLook()}
		for action.Kind == Wait {
			now, table.Peers = now+action.Time, fakePeers{lagging: now < c.lagUntil}
			if now >= c.silentFrom && now < c.silentUntil {
				table.Peers = fakePeers{late: "b"}
			}
			if action = look(&w, now); action.Kind == Locate {
				action = w.Located(onB, nil)
			}
		}
		if action.Kind != c.want || now < timing.Hold+c.ran || now > timing.Promise+c.ran {
			t.Errorf("%s: got %+v after %v, want kind %d", name, action, now, c.want)
		}
	}
}

func TestAnAttemptWithLittleTimeDoesNotHideTheReason(t *testing.T) {
	const waits, late = "the tenant waits", "context deadline exceeded"
	for left, want := range map[time.Duration]string{timing.Hold / 50: waits, timing.Hold / 2: late} {
		trip, now := newTable(fakePeers{}).NewTrip(request(), onB, 0), time.Duration(0)
		for _, reason := range []string{waits, late} {
			trip.Next(now)
			trip.Refused(call.Refuse(api.Unavailable, "%s", reason))
			now = timing.Hold - left
		}
		if got := trip.Verdict().Message; !strings.HasSuffix(got, want) {
			t.Errorf("after an attempt that had %v, the reason is %q, want %q", left, got, want)
		}
	}
}

func TestOnlyACallersRequestWithNoRouteGoesToTheHomeInItsZoneFirst(t *testing.T) {
	table := newTable(fakePeers{}, "b", "c", "d")
	homes := table.Homes("acme")
	table.Local = func(node string) bool { return node == homes[2] }
	first := func(op call.Op, route lease.Route) string {
		req := request()
		req.Op = op
		trip := table.NewTrip(req, route, 0)
		return trip.Next(0).Node
	}
	got := []string{first(call.PipelineV2, lease.Route{}), first(call.Migrate, lease.Route{}), first(call.PipelineV2, lease.Route{Lease: 1, Writer: homes[1]})}
	if want := []string{homes[2], homes[0], homes[1]}; !slices.Equal(got, want) {
		t.Errorf("it asked %v, want %v", got, want)
	}
}
