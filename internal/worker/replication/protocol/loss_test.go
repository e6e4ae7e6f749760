package protocol

import (
	"errors"
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage/memory"
)

// swap gives workers empty directories, and returns a function that gives one its own again.
func (s *script) swap(names ...string) (restore func(name string)) {
	former := map[string]scripted{}
	for _, name := range names {
		w := s.workers[name]
		former[name] = *w
		w.entries, w.synced, w.directory = nil, 0, w.directory+1000
	}
	s.restartAll()
	return func(name string) {
		w, was := s.workers[name], former[name]
		w.entries, w.synced, w.directory = was.entries, was.synced, was.directory
		s.restart(name)
	}
}

func (s *script) restartAll() {
	for _, name := range []string{"a", "b", "c"} {
		s.restart(name)
	}
}

// committed returns a script in which only a and b have a commit on their disks.
func committed(t *testing.T) *script {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	a := s.open("a")
	s.workers["c"].noSync = true
	commit := a.append("one")
	s.run()
	expect(t, "the commit", commit, nil)
	return s
}

func expectWait(t *testing.T, w *scripted, lost ...string) {
	t.Helper()
	loss, ok := errors.AsType[*Loss](w.refusal)
	if !ok || w.tenure != nil || w.endangered || !slices.Equal(w.Status().Waiting, []string{testTenant}) {
		t.Fatalf("%s answered %v, and lists %v as waiting", w.name, w.refusal, w.Status().Waiting)
	}
	var names []string
	for _, m := range loss.Members {
		names = append(names, m.Node)
	}
	slices.Sort(names)
	if !slices.Equal(names, lost) {
		t.Errorf("%v are said to be lost, want %v", names, lost)
	}
}

func TestALeaseThatHasLostTwoWaitsUntilOneReturns(t *testing.T) {
	s := committed(t)
	restore := s.swap("a", "b")
	a := s.open("a")
	expectWait(t, a, "a", "b")
	s.tick(int(2 * lossRecheck / TickInterval))
	expectWait(t, s.open("a"), "a", "b")

	restore("b")
	s.tick(int(2 * lossRecheck / TickInterval))
	for _, w := range s.workers {
		if w.endangered || w.Status().Waiting != nil {
			t.Errorf("%s still reports a loss", w.name)
		}
		if tenure := w.tenants[testTenant].tenure; tenure != nil {
			a = s.open(w.name)
		}
	}
	expectRecords(t, a, "one")
}

func TestAnAcceptedLossIsReportedBeforeAHeadHidesIt(t *testing.T) {
	s := committed(t)
	s.swap("a", "b")
	a := s.open("a")
	s.watch = func() {
		if a.tenure != nil && !a.endangered {
			t.Fatal("a crash now could leave a new head, and no word of the loss")
		}
	}
	a.AcceptLoss(testTenant)
	s.run()
	expectRecords(t, a)

	// The consent was for that loss only.
	a.append("two")
	s.run()
	s.swap("a", "b")
	a.endangered = false
	expectWait(t, s.open("a"), "a", "b")
}

func TestALogInAnotherDirectoryIsUsedButCannotVouch(t *testing.T) {
	s := committed(t)
	s.workers["a"].directory++
	s.workers["b"].directory++
	s.restartAll()
	a := s.open("a")
	expectWait(t, a, "a", "b")
	a.AcceptLoss(testTenant)
	s.run()
	expectRecords(t, a, "one")
}

func TestAHeadWithoutDirectoriesMatchesByName(t *testing.T) {
	s := committed(t)
	state, _ := s.storage.Read(t.Context(), testTenant)
	head := state.Head
	head.Seq, head.Members = head.Seq+1, slices.Clone(head.Members)
	for i := range head.Members {
		head.Members[i].Directory = 0
	}
	if err := s.storage.Publish(t.Context(), testTenant, head); err != nil {
		t.Fatal(err)
	}
	restore := s.swap("a", "b")
	expectWait(t, s.open("a"), "a", "b")
	restore("a")
	s.tick(int(2 * timing.RivalTurn / TickInterval))
	expectRecords(t, s.open("a"), "one")
}

func TestTwoOldDisksWait(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	s.tick(int(seriesLife/TickInterval) + 2)
	a, b := s.workers["a"], s.workers["b"]
	oldA, oldB := a.synced, b.synced
	s.tick(int(seriesLife/TickInterval) + 2)
	s.workers["c"].noSync = true
	s.open("a").append("one")
	s.run()
	a.synced, b.synced = oldA, oldB
	s.restartAll()
	expectWait(t, s.open("a"), "a", "b")
}

func TestARemovedMemberIsNoConsentToLoseAnother(t *testing.T) {
	s := committed(t)
	s.swap("a")
	a := s.workers["a"]
	a.SetFleet([]Worker{{Name: "a", Domain: "a", Up: true}, {Name: "c", Domain: "c", Up: true}}, []string{"b"})
	expectWait(t, s.open("a"), "a", "b")
}

func TestStorageThatHasForgottenFreesNoReplica(t *testing.T) {
	for name, earlier := range map[string]lease.Head{"no head": {}, "an older head": {Version: lease.Version{Lease: 1}}} {
		t.Run(name, func(t *testing.T) {
			s := committed(t)
			right := s.storage
			s.storage = memory.New()
			if earlier.Lease != 0 {
				if err := s.storage.Publish(t.Context(), testTenant, earlier); err != nil {
					t.Fatal(err)
				}
			}
			s.restartAll()
			s.tick(int(3 * lossRecheck / TickInterval))
			expectWait(t, s.open("a"))

			s.storage = right
			s.restartAll()
			expectRecords(t, s.open("a"), "one")
		})
	}
}

func TestAcceptingAMissingHeadFreesTheReplicas(t *testing.T) {
	s := committed(t)
	s.storage = memory.New()
	s.restartAll()
	a := s.open("a")
	a.AcceptLoss(testTenant)
	s.run()
	expect(t, "the answer", &a.refusal, ErrNoTenant)
	s.tick(int(2 * lossRecheck / TickInterval))
	for _, w := range s.workers {
		if len(w.tenants)+len(w.waiting) > 0 {
			t.Errorf("%s still holds the tenant", w.name)
		}
	}
}
