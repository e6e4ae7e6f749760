package protocol

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

// ask creates so many cold tenants, and has the worker asked for each.
func (w *scripted) ask(prefix string, tenants int) {
	for i := range tenants {
		name := fmt.Sprint(prefix, i)
		if _, err := storage.Update(context.Background(), w.script.storage, name, func(_ lease.Number, h lease.Head) (lease.Head, error) { return h, nil }); err != nil {
			w.script.t.Fatal(err)
		}
		w.Open(name)
	}
}

func TestRepairsWaitWhileRequestsCrowdIn(t *testing.T) {
	const tenants = 100
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a := s.workers["a"]
	a.GiveWayTo(func() pace.Outcome { return pace.Felt })
	a.ask("open", tenants)
	s.run()
	s.tick(int(2 * rushLasts / TickInterval))
	if got := s.workers["b"].Inheritance() + s.workers["c"].Inheritance(); got != tenants || a.Inheritance() != 0 {
		t.Errorf("the standbys would inherit %d tenants, and their writer %d", got, a.Inheritance())
	}

	a.ask("cold", tenants)
	a.SetFleet([]Worker{{Name: "a", Domain: "a", Up: true}, {Name: "b", Domain: "b", Up: true}}, []string{"c"})
	a.review()
	if running := a.schedule.counts; running[repair] != 1 || running[request] != gatherFrom+(tenants-gatherFrom)/startBatch*startBatch {
		t.Errorf("%d repairs run beside %d takeovers for requests", running[repair], running[request])
	}
	s.run()
	s.tick(int(2 * rushLasts / TickInterval))
	if got := a.Status(); got.Writing != 2*tenants || got.Repairing > 0 {
		t.Errorf("in the end: %+v", got)
	}
}

func TestAStatusCountsEachTenantOnceThoughLeasesChangeMeanwhile(t *testing.T) {
	const tenants = 50
	s := newScript(t, "a", "b", "c")
	a := s.workers["a"]
	a.ask("open", tenants)
	s.run()
	statusCount := a.StatusCount()
	for i := 0; statusCount.Count(1); i++ {
		a.tenants[fmt.Sprint("open", 7*i%tenants)].tenure.regrouping = true
		a.consider(a.tenants[fmt.Sprint("open", 7*i%tenants)])
		s.run()
	}
	if statusCount.Writing != tenants || statusCount.StandingBy != 0 || a.counts[Regroup] == 0 {
		t.Errorf("after %d new leases: %+v", a.counts[Regroup], statusCount.Status)
	}
}

func TestAnOutsiderSendsARequestToTheStandbysUntilItsOwnTurn(t *testing.T) {
	s := newScript(t, "a", "b", "c", "d")
	s.beats = true
	head := s.open("a").tenure.Head()
	var outsider *scripted
	for name, w := range s.workers {
		if head.Rank(name) < 0 {
			outsider = w
		}
	}
	outsider.env.Health.Refused("a")
	s.open(outsider.name)
	if told, ok := errors.AsType[*Elsewhere](outsider.refusal); !ok || len(told.Route.Standbys) != 2 {
		t.Fatalf("it answered %v", outsider.refusal)
	}
	s.beats = false
	outsider.now += timing.OutsiderTurn // and the standbys have done nothing
	if s.open(outsider.name).tenure == nil {
		t.Errorf("at its turn it answered %v", outsider.refusal)
	}
}
