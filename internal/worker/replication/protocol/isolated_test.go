package protocol

import (
	"fmt"
	"slices"
	"testing"

	"paddock/internal/base/health"
	"paddock/internal/base/timing"
)

func (w *scripted) isolate() { w.env.Health.SetTrouble(health.Isolated, true) }

func TestAnIsolatedWriterCommitsUntilAStandbyTakesOver(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	s.beats = true
	a := s.open("a")
	heir := a.tenure.Head().Members[1].Node
	s.tick(10)
	a.isolate()
	s.tick(10)
	commit := a.append("one")
	s.run()
	expect(t, "a commit before the takeover", commit, nil)

	s.tick(int(2 * timing.Silence / TickInterval))
	route := s.workers[heir].Route(testTenant)
	if route.Writer != heir || len(route.Standbys) != 2 || slices.Contains(route.Standbys, "a") {
		t.Fatalf("the route is %+v, want %s to write, and no part for a", route, heir)
	}
	expectRecords(t, s.open(heir), "one")
}

func TestAnIsolatedWriterThatCantCommitStops(t *testing.T) {
	for _, others := range [][]string{nil, {"b", "c"}} {
		s := newScript(t, append(others, "a")...)
		a := s.open("a")
		for _, name := range others {
			s.workers[name].held = true
		}
		commit := a.append("one")
		a.isolate()
		for end := a.now + 2*timing.Silence; a.now < end; s.run() {
			a.Tick(a.now + TickInterval)
		}
		expect(t, fmt.Sprint("with the standbys ", others), commit, ErrStopped)
	}
}

func TestAnIsolatedStandbyHoldsNoRequest(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.open("a")
	b := s.workers["b"]
	b.env.Health.Refused("a")
	b.fleet.draining = true // so that it isn't its turn yet
	b.isolate()
	expect(t, "the request", &s.open("b").refusal, ErrUnavailable)
}
