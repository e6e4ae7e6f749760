package protocol

import (
	"context"
	"errors"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

func TestAWakeAndItsMigrationAskForNoFsyncUntilAnAnswerWaits(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.run()
	before := map[*scripted]int{}
	for _, w := range s.workers {
		before[w] = w.synced
	}
	a := s.open("a")
	a.hurried = nil
	if err := a.tenure.AppendFor(Nobody, 1, []byte("migration")); err != nil {
		t.Fatal(err)
	}
	if s.run(); len(a.hurried) > 0 {
		t.Errorf("the record was hurried to %v", a.hurried)
	}
	for w, synced := range before {
		if w.synced != synced {
			t.Errorf("%s has made an fsync", w.name)
		}
	}
	outcome := a.await(true)
	if s.run(); *outcome != nil {
		t.Errorf("with no tick, a read gets %v", *outcome)
	}
}

// behind shows an earlier state to every glance.
type behind struct {
	storage.Storage
	earlier storage.State
}

func (b behind) Read(ctx context.Context, name string, opts ...storage.ReadOption) (storage.State, error) {
	if slices.Contains(opts, storage.MayBeStale) {
		return b.earlier, nil
	}
	return b.Storage.Read(ctx, name, opts...)
}

func TestAGlanceAtAStoreThatIsBehindDeposesNoWriter(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	s.beats = true
	asleep, _ := s.storage.Read(t.Context(), testTenant)
	head := s.open("a").tenure.Head()
	s.storage = behind{s.storage, asleep}
	for name, w := range s.workers {
		if head.Rank(name) >= 0 {
			continue
		}
		s.open(name)
		s.tick(4)
		var route lease.Route
		if elsewhere, ok := errors.AsType[*Elsewhere](w.refusal); ok {
			route = elsewhere.Route
		}
		if state, _ := s.storage.Read(t.Context(), testTenant); route.Writer != "a" || state.Promised != head.Lease {
			t.Errorf("%s got %v, and storage has promised %d", name, w.refusal, state.Promised)
		}
	}
}
