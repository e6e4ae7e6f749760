package protocol

import (
	"testing"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// withTwoTenants returns a writer whose standbys' rolls outlast their replicas of the test's tenant, and its other tenure.
func withTwoTenants(t *testing.T) (_ *script, writer *scripted, other *Tenure) {
	s := newScript(t, "a", "b", "c")
	if _, err := storage.Update(t.Context(), s.storage, "other", func(_ lease.Number, h lease.Head) (lease.Head, error) { return h, nil }); err != nil {
		t.Fatal(err)
	}
	s.workers["a"].Open("other")
	s.run()
	other = s.workers["a"].tenure
	return s, s.open("a"), other
}

func readOf(t *Tenure) *error {
	outcome := errPending
	t.Await(t.Last(), true, func(err error) { outcome = err })
	return &outcome
}

// deposeUnheard has b take the test's tenant over and write, with no word reaching the old writer.
func deposeUnheard(s *script, old *scripted) {
	old.held = true
	waiting := s.queue
	s.queue = nil
	s.take("b").append("x")
	s.run()
	s.queue, old.held = waiting, false
}

func TestOneRoundConfirmsAllTenants(t *testing.T) {
	s, a, other := withTwoTenants(t)
	a.hurried = nil
	reads := []*error{readOf(other), a.await(true), readOf(other)}
	s.run()
	for _, read := range reads {
		expect(t, "a read", read, nil)
	}
	if len(a.hurried) > 2 {
		t.Errorf("it asked %v, want each standby at most once", a.hurried)
	}
}

// staleReads are scripts that each return the outcome of a deposed writer's read, by the part of R1 that refuses it.
var staleReads = map[fault.Rule]func(*script, *scripted, *Tenure) *error{
	fault.R1Round: func(s *script, a *scripted, other *Tenure) *error {
		readOf(other)
		a.Ask()
		a.held = true
		s.run() // the answers are on their way
		deposeUnheard(s, a)
		return a.await(true)
	},
	fault.R1Repeat: func(s *script, a *scripted, other *Tenure) *error {
		deposeUnheard(s, a)
		readOf(other)
		a.Ask()
		a.held = true
		s.run()
		s.lose("a") // the answers that report the fence
		a.held = false
		return a.await(true)
	},
	fault.R1Roll: func(s *script, a *scripted, _ *Tenure) *error {
		deposeUnheard(s, a)
		s.restart("b")
		s.restart("c")
		return a.await(true)
	},
}

func TestNoRoundConfirmsAStaleRead(t *testing.T) {
	for rule, play := range staleReads {
		s, a, other := withTwoTenants(t)
		read := play(s, a, other)
		if s.run(); *read == nil {
			t.Errorf("%s: the deposed writer answered", rule)
		}
	}
}

func TestAFenceOfOneTenantSparesTheOthersAndIsThenForgotten(t *testing.T) {
	s, a, other := withTwoTenants(t)
	deposeUnheard(s, a)
	for range 2 {
		read := readOf(other)
		s.run()
		expect(t, "the other tenant's read", read, nil)
	}
	if roll := s.workers["c"].rolls[partner{"a", a.run}]; roll.known != 1 || len(roll.closed) > 0 {
		t.Errorf("the roll is %+v", roll)
	}
}
