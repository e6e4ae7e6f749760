package protocol

import (
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
)

// slowReads has each read of the worker's log return one record, and only when next is called.
func (w *scripted) slowReads() (next func() bool) {
	var waiting []func()
	w.log.disk = watchedDisk{w, func(refs []Ref, done func([][]byte)) {
		waiting = append(waiting, func() { w.Read(refs[:1], done) })
	}}
	return func() bool {
		if len(waiting) == 0 {
			return false
		}
		waiting[0]()
		waiting = waiting[1:]
		w.script.run()
		return true
	}
}

// elapse moves the clocks of these workers on, with heartbeats.
func (s *script) elapse(d time.Duration, workers ...*scripted) {
	s.beats = true
	for ; d > 0; d -= TickInterval {
		for _, w := range workers {
			w.Tick(w.now + TickInterval)
		}
		s.run()
	}
}

// withLog returns a writer that has some records, and its standbys.
func withLog(t *testing.T) (s *script, a, stays, goes *scripted) {
	s = newScript(t, "a", "b", "c")
	a = s.open("a")
	s.commit(a, "1", "2", "3", "4")
	return s, a, s.workers["b"], s.workers["c"]
}

func (w *scripted) loseStandby(standby *scripted) {
	standby.held = true
	w.SetFleet([]Worker{{Name: "a", Domain: "a", Up: true}, {Name: "b", Domain: "b", Up: true}}, []string{standby.name})
	w.tenure.lose(w.tenure.standby(standby.name))
	w.script.run()
}

func (s *script) head() lease.Head {
	state, _ := s.storage.Read(s.t.Context(), testTenant)
	return state.Head
}

func TestCommitsGoOnWhileASlowWriterReadsItsLogToReplaceAStandby(t *testing.T) {
	s, a, _, c := withLog(t)
	next := a.slowReads()
	a.loseStandby(c)
	for range 4 {
		if s.head().Rank("c") < 0 {
			t.Fatal("a copy was given up for one that nobody has read")
		}
		s.commit(a, "meanwhile")
		next()
	}
	if s.commit(a, "after"); s.head().Rank("c") >= 0 {
		t.Error("the standby wasn't replaced")
	}
}

func TestAWriterThatCannotCommitClaimsAtOnceAndStillReadsItsLog(t *testing.T) {
	s, a, b, c := withLog(t)
	next, before := a.slowReads(), s.head().Lease
	a.loseStandby(c)
	a.tenure.lose(a.tenure.standby("b"))
	s.elapse(TickInterval, a, b)
	if a.tenure.Head().Lease == before || s.head().Lease != before {
		t.Fatalf("with its log unread, the writer has lease %d and the head %d", a.tenure.Head().Lease, s.head().Lease)
	}
	for next() {
	}
	s.commit(a, "after")
}

func TestAWriterThatIsDeposedWhileItReadsClaimsNothing(t *testing.T) {
	s, a, _, c := withLog(t)
	next := a.slowReads()
	a.loseStandby(c)
	a.tenure.Stop()
	before, _ := s.storage.Read(t.Context(), testTenant)
	for next() {
	}
	if after, _ := s.storage.Read(t.Context(), testTenant); after.Promised != before.Promised {
		t.Errorf("it claimed lease %d", after.Promised)
	}
}

func TestACheckpointOvertakesAStandbyThatIsSlowToReadItsLog(t *testing.T) {
	s, a, b, c := withLog(t)
	b.slowReads()
	a.loseStandby(c)
	outcome := a.append("5")
	s.elapse(logPatience, a, b)

	var refusal error
	a.tenure.Publish(lease.Content{TXID: 3}, func(err error) { refusal = err })
	if s.run(); !errors.Is(refusal, errBehind) || !errors.Is(*outcome, errPending) {
		t.Fatalf("a checkpoint that lacks a commit got %v, and the answer %v", refusal, *outcome)
	}
	a.tenure.Publish(lease.Content{TXID: 5}, func(err error) { refusal = err })
	if s.run(); refusal != nil || *outcome != nil {
		t.Fatalf("a checkpoint of everything got %v, and the answer %v", refusal, *outcome)
	}
	s.elapse(time.Second, a, b)
	if s.commit(a, "6"); s.head().Rank("b") < 0 || !slices.Equal(a.records(), []string{"6"}) {
		t.Errorf("the members are %v, and the log holds %q", s.head().Members, a.records())
	}
}

func TestCommitsGoOnWhileEveryMemberIsSlowToReadItsLog(t *testing.T) {
	s, a, b, c := withLog(t)
	nextOfWriter, nextOfStandby := a.slowReads(), b.slowReads()
	a.loseStandby(c)
	s.elapse(2*resendInterval, a, b)
	for nextOfWriter() {
		s.commit(a, "meanwhile")
	}
	for range 4 {
		s.elapse(2*resendInterval, a, b)
		if s.commit(a, "meanwhile"); s.head().Rank("c") < 0 {
			t.Fatal("a copy was given up for one that nobody has read")
		}
		nextOfStandby()
	}
	s.elapse(2*resendInterval, a, b)
	if s.commit(a, "after"); s.head().Rank("c") >= 0 || s.head().Rank("b") < 0 {
		t.Errorf("the members are %v", s.head().Members)
	}
}
