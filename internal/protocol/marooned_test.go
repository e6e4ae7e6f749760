package protocol

import (
	"maps"
	"slices"
	"testing"
)

func (w *scripted) maroon() {
	self := w.fleet.workers[w.name]
	self.Marooned = true
	w.fleet.workers[w.name] = self
	w.SetFleet(slices.Collect(maps.Values(w.fleet.workers)), nil)
}

func TestAMaroonedWriterCommitsUntilAStandbyTakesOver(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	s.beats = true
	a := s.open("a")
	heir := a.tenure.Head().Members[1].Node
	s.tick(10)
	a.maroon()
	s.tick(10)
	commit := a.append("one")
	s.run()
	expect(t, "a commit before the takeover", commit, nil)

	s.tick(int(2 * silence / TickInterval))
	route := s.workers[heir].Route(testTenant)
	if route.Writer != heir || len(route.Standbys) != 2 || slices.Contains(route.Standbys, "a") {
		t.Fatalf("the route is %+v, want %s to write, and no part for a", route, heir)
	}
	expectRecords(t, s.open(heir), "one")
}

func TestAMaroonedWriterWithNoStandbyStops(t *testing.T) {
	s := newScript(t, "a")
	a := s.open("a")
	commit := a.append("one")
	a.maroon()
	s.tick(1)
	expect(t, "a commit that waits for a checkpoint", commit, ErrStopped)
}
