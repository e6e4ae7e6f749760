package protocol

import (
	"errors"
	"slices"
	"testing"
)

// withSpare returns a writer that has been running for a while, and its first and second standby.
func withSpare(t *testing.T) (s *script, writer, first, spare *scripted) {
	s = newScript(t, "a", "b", "c")
	writer = s.open("a")
	s.tick(int(reviewInterval / TickInterval))
	members := writer.tenure.Head().Members
	first, spare = s.workers[members[1].Node], s.workers[members[2].Node]
	writer.hurried, spare.hurried = nil, nil
	return s, writer, first, spare
}

func (s *script) tick(times int) {
	for range times {
		for _, w := range s.workers {
			w.later(func() { w.Tick(w.now + TickInterval) })
		}
		s.run()
	}
}

func TestASpareCostsNoMessageOrFsyncOfItsOwn(t *testing.T) {
	s, writer, first, spare := withSpare(t)
	write, read := writer.append("x"), writer.await(true)
	s.run()
	if *write != nil || *read != nil {
		t.Fatal(*write, *read)
	}
	if want := []string{first.name, first.name}; !slices.Equal(writer.hurried, want) || spare.synced == len(spare.entries) {
		t.Errorf("hurried %v, want %v; the spare synced %d of %d entries", writer.hurried, want, spare.synced, len(spare.entries))
	}
	s.tick(1)
	if acked := writer.tenure.standby(spare.name).acked; acked != 1 || len(spare.hurried) > 0 {
		t.Errorf("a tick later the spare has acknowledged txid %d, and hurried %v", acked, spare.hurried)
	}
}

func TestALateFirstStandbyRousesTheSpareUntilItIsBack(t *testing.T) {
	s, writer, first, spare := withSpare(t)
	first.held = true
	write := writer.append("x")
	for i := range 2 { // the spare's own tick doesn't come
		s.run()
		if !errors.Is(*write, errPending) {
			t.Fatalf("answered after %d ticks: %v", i, *write)
		}
		writer.Tick(writer.now + TickInterval)
	}
	next := writer.append("y")
	s.run()
	if *write != nil || *next != nil {
		t.Fatal(*write, *next)
	}

	first.held = false
	s.run()
	writer.hurried = nil
	writer.append("z")
	if slices.Contains(writer.hurried, spare.name) {
		t.Error("the spare is still hurried")
	}
}

func TestAWriterWithASlowDiskHasNoSpare(t *testing.T) {
	s, writer, _, _ := withSpare(t)
	writer.noSync = true
	writer.append("x")
	s.tick(2)
	write := writer.append("y")
	s.run()
	if *write != nil {
		t.Fatal(*write)
	}
}

func TestTwoNudgesRouseTheSpareWithoutATick(t *testing.T) {
	s, writer, first, _ := withSpare(t)
	first.held = true
	write := writer.append("x")
	for i := range 2 {
		s.run()
		if !errors.Is(*write, errPending) || !writer.Relying() {
			t.Fatalf("after %d nudges: %v", i, *write)
		}
		writer.Nudge()
	}
	s.run()
	if *write != nil || writer.Relying() {
		t.Fatal(*write)
	}
}

func TestASlowFirstStandbyBecomesTheSpare(t *testing.T) {
	s, writer, first, spare := withSpare(t)
	writer.fleet.slow[first.name], first.held = true, true
	write := writer.append("x")
	s.run()
	if *write != nil || !slices.Equal(writer.hurried, []string{spare.name}) {
		t.Fatalf("got %v, and hurried %v", *write, writer.hurried)
	}
}

func TestNoNudgeIsWantedOnceTheAnswerHasLeft(t *testing.T) {
	s, writer, _, _ := withSpare(t)
	for range 2 {
		write := writer.append("x")
		if !writer.Relying() {
			t.Fatal("no nudge is wanted for a waiting answer")
		}
		s.run()
		if *write != nil || writer.Relying() {
			t.Fatal(*write)
		}
	}
}
