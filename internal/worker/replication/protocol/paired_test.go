package protocol

import (
	"errors"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

func TestTwoStandbysInOneZoneCommitNothingWithoutTheWritersDisk(t *testing.T) {
	t.Parallel()
	for domain, want := range map[string]error{"z2/c": errPending, "z3/c": nil} {
		s := newScript(t, "a", "b", "c")
		s.workers["a"].SetFleet([]Worker{{Name: "b", Domain: "z2/b", Up: true}, {Name: "c", Domain: domain, Up: true}}, nil)
		a := s.open("a")
		a.noSync = true
		answer := a.append("1")
		if s.run(); len(a.tenure.standbys) != 2 || !errors.Is(*answer, want) {
			t.Fatalf("with standbys in z2/b and %s: %v, under %+v", domain, *answer, a.tenure.Head())
		}
		a.noSync = false
		a.Sync()
		if s.run(); *answer != nil {
			t.Errorf("with all three disks: %v", *answer)
		}
	}
}

// A standby that restarts under a new domain may be picked before the coordinator has told of that.
func TestStandbysThatTurnOutToShareAZoneCommitNothingWithoutTheWritersDisk(t *testing.T) {
	t.Parallel()
	for domain, want := range map[string]error{"z2/c": errPending, "z3/c": nil} {
		s := newScript(t, "a", "b", "c")
		a := s.open("a")
		a.SetFleet([]Worker{{Name: "b", Domain: "z2/b", Up: true}, {Name: "c", Domain: domain, Up: true}}, nil)
		s.tick(1)
		a.noSync = true
		answer := a.append("1")
		if s.tick(4); len(a.tenure.standbys) != 2 || !errors.Is(*answer, want) {
			t.Errorf("with standbys in z2/b and %s: %v, under %+v", domain, *answer, a.tenure.Head())
		}
	}
}

// inThreeZones tells b and c that they share a zone, and that a and d have one each.
func (s *script) inThreeZones(a Worker) {
	a.Name, a.Domain = "a", "z1/a"
	for _, name := range []string{"b", "c"} {
		w := s.workers[name]
		w.cfg.Domain = "z2/" + name
		w.SetFleet([]Worker{a, {Name: "b", Domain: "z2/b", Up: true}, {Name: "c", Domain: "z2/c", Up: true}, {Name: "d", Domain: "z3/d"}}, nil)
	}
}

func (s *script) mustWaitForStorage(w *scripted) {
	s.t.Helper()
	w.tenure.Publish(lease.Content{TXID: w.tenure.Last()}, func(error) {})
	s.run()
	answer := w.append("2")
	if s.run(); !errors.Is(*answer, errPending) {
		s.t.Fatalf("a commit gave %v, with the members %v", *answer, w.tenure.Head().Members)
	}
	w.tenure.Publish(lease.Content{TXID: w.tenure.Last()}, func(error) {})
	if s.run(); *answer != nil {
		s.t.Errorf("after a checkpoint, the commit gave %v", *answer)
	}
}

func TestATakeoverKeepsNoStandbyInItsOwnZoneWhileTheOtherTwoAreAway(t *testing.T) {
	t.Parallel()
	for _, old := range []Worker{{}, {Up: true, Draining: true}} {
		s := newScript(t, "a", "b", "c")
		a, b, c := s.open("a"), s.workers["b"], s.workers["c"]
		s.commit(a, "1")
		s.inThreeZones(old)
		a.held = true
		for b.counts[Failover]+c.counts[Failover] == 0 && b.now < 5*timing.Silence {
			s.elapse(TickInterval, b, c)
		}
		if c.counts[Failover] > 0 {
			b = c
		}
		s.mustWaitForStorage(s.open(b.name))
	}
}

func TestAMoveFromADrainingZoneKeepsNoStandbyInItsOwnWhileTheThirdIsAway(t *testing.T) {
	t.Parallel()
	s := newScript(t, "a", "b", "c")
	s.commit(s.open("a"), "1")
	s.inThreeZones(Worker{Up: true, Draining: true})
	s.elapse(3*timing.Silence, s.workers["a"], s.workers["b"], s.workers["c"])
	s.mustWaitForStorage(s.take("b"))
}
