package protocol

import (
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
)

// onCopies restarts the two members that alone have the third record on copies from before it. It returns their notes.
func onCopies(t *testing.T) (s *script, notes map[*scripted]Offset) {
	s, a, b, _ := withCommit(t)
	notes = map[*scripted]Offset{}
	for _, w := range []*scripted{a, b} {
		w.synced = slices.IndexFunc(w.entries, func(entry []byte) bool { return entry[0] == recordEntry && string(Payload(entry)) == "3" })
		notes[w] = Offset(w.synced + 1)
		s.restartUnchecked(w.name)
	}
	s.restart("c")
	return s, notes
}

func TestTwoLogsThatAreUncheckedHoldUpATakeoverEvenWithConsent(t *testing.T) {
	s, _ := onCopies(t)
	c := s.workers["c"]
	s.watch = func() {
		for _, w := range s.workers {
			if _, loss := errors.AsType[*Loss](w.refusal); w.tenure != nil || loss || w.endangered {
				t.Fatalf("the takeover by %s gave %v, and a tenure: %v", w.name, w.refusal, w.tenure != nil)
			}
		}
	}
	s.take("c")
	c.AcceptLoss(testTenant)
	s.elapse(5*time.Second, s.workers["a"], s.workers["b"], c)
}

func TestOneUncheckedLogHoldsUpNothing(t *testing.T) {
	s, _, _, _ := withCommit(t)
	s.restartAll()
	s.restartUnchecked("a")
	s.mustServe("1", "2", "3")
}

func TestACopyIsFoundOutThoughItGrewAndRestartedUnchecked(t *testing.T) {
	s, notes := onCopies(t)
	for w, noted := range notes {
		s.restartUnchecked(w.name)
		if w.log.end < noted {
			t.Fatal("the log hasn't grown past its note")
		}
		if wentBack, _ := w.CheckLog(noted); !wentBack || w.Branch() == 0 {
			t.Errorf("%s passed, or has no branch of its own", w.name)
		}
	}
	s.run()
	s.mustWait()

	branch := s.workers["a"].Branch()
	s.restartAll() // with the notes of the new branches
	if s.mustWait(); s.workers["a"].Branch() != branch {
		t.Error("the branch didn't last")
	}
}

func TestALogThatReachesItsNoteExactlyIsWhole(t *testing.T) {
	s, a, b, _ := withCommit(t)
	for _, w := range []*scripted{a, b} {
		noted := Offset(w.synced)
		s.restartUnchecked(w.name)
		if wentBack, _ := w.CheckLog(noted); wentBack {
			t.Errorf("%s is taken for a copy", w.name)
		}
	}
	s.restart("c")
	s.mustServe("1", "2", "3")
}

func TestACopyOfACopyIsFoundOutWheneverItWasTaken(t *testing.T) {
	for lacks := 0; ; lacks++ { // the last entries of those that the check writes
		s, notes := onCopies(t)
		more := false
		for w, noted := range notes {
			before := len(w.entries)
			w.CheckLog(noted)
			w.synced = max(before, len(w.entries)-lacks)
			more = more || w.synced > before
			s.restartUnchecked(w.name)
			w.CheckLog(map[uint64]Offset{0: noted}[w.Branch()]) // a new branch has no note yet
		}
		s.run()
		if s.mustWait(); !more {
			return
		}
	}
}

func TestCopiesFromJustBeforeAChangeOfLeaseDropNothingThatItTookOver(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.commit(s.open("a"), "1", "2")
	s.tick(1)
	copied := map[*scripted]int{}
	for _, w := range s.workers {
		copied[w] = w.synced
	}
	s.take("b")
	for w, end := range copied {
		w.synced = end
	}
	s.restartAll() // with no note that is later than the copies
	b := s.take("b")
	if _, waits := errors.AsType[*Loss](b.refusal); !waits {
		t.Fatalf("the takeover gave %v, under %+v", b.refusal, s.head())
	}
	b.AcceptLoss(testTenant)
	if s.run(); b.tenure == nil || !b.endangered || s.head().Floor != 0 {
		t.Errorf("with consent it gave %v, under %+v", b.refusal, s.head())
	}
}

func TestAHeadHasAFloorUntilItsCheckpointHoldsThat(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.commit(s.open("a"), "1", "2")
	b := s.take("b")
	for txid, want := range []lease.TXID{2, 2, 0} {
		b.tenure.Publish(lease.Content{TXID: lease.TXID(txid)}, func(error) {})
		if s.run(); s.head().Floor != want {
			t.Errorf("got %+v, want the floor %d", s.head(), want)
		}
	}
}
