package protocol

import (
	"errors"
	"testing"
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
