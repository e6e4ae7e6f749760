package protocol

import (
	"errors"
	"slices"
	"testing"

	"paddock/internal/base/lease"
)

// forwarded is a request that a standby has sent to its writer.
type forwarded struct {
	condition lease.Condition
	left      error // the writer's outcome
	shown     error // the standby's
}

// forward runs a request from the standby: a commit of the record, or a read if that is empty.
func (w *scripted) forward(standby *scripted, record string) *forwarded {
	f := &forwarded{left: errPending, shown: errPending}
	if record != "" {
		if err := w.tenure.AppendFor(standby.name, w.tenure.Last()+1, []byte(record)); err != nil {
			w.script.t.Fatal(err)
		}
	}
	w.tenure.Hold(Recipient{Worker: standby.name}, w.tenure.Last(), record == "", &f.condition, func(err error) {
		f.left, f.shown = err, err
		if f.condition.Lease != 0 {
			f.shown = errPending
			standby.later(func() { standby.Finish(testTenant, w.name, f.condition, func(err error) { f.shown = err }) })
		}
	})
	return f
}

func TestAStandbyAnswersWithNoMessageOfItsOwn(t *testing.T) {
	s, writer, other, standby := withSpare(t)
	other.hurried = nil
	write, read := writer.forward(standby, "x"), writer.forward(standby, "")
	s.run()
	if write.shown != nil || read.shown != nil {
		t.Fatal(write.shown, read.shown)
	}
	if len(standby.hurried)+len(other.hurried) > 0 || slices.Contains(writer.hurried, other.name) || len(writer.hurried) == 0 {
		t.Errorf("hurried messages went to %v, %v and %v", writer.hurried, standby.hurried, other.hurried)
	}
}

func TestADelegatedAnswerWaitsForBothFsyncs(t *testing.T) {
	s, writer, _, standby := withSpare(t)
	writer.noSync, standby.noSync = true, true
	write, read := writer.forward(standby, "x"), writer.forward(standby, "")
	for _, w := range []*scripted{writer, standby} {
		s.run()
		if !errors.Is(write.shown, errPending) || !errors.Is(read.shown, errPending) {
			t.Fatalf("before the fsync of %s: %v, %v", w.name, write.shown, read.shown)
		}
		w.noSync = false
		w.Sync()
	}
	s.run()
	if write.shown != nil || read.shown != nil {
		t.Fatal(write.shown, read.shown)
	}
}

func TestAStandbyWhoseDiskStallsTurnsToTheWriter(t *testing.T) {
	s, writer, _, standby := withSpare(t)
	standby.noSync = true
	write := writer.forward(standby, "x")
	s.run()
	standby.Nudge()
	standby.Nudge()
	s.run()
	next := writer.forward(standby, "y")
	s.run()
	if write.shown != nil || next.shown != nil || next.condition.Lease != 0 {
		t.Fatal(write.shown, next.shown, next.condition)
	}
}

func TestAFencedStandbyConfirmsNoRead(t *testing.T) {
	s, old, other, standby := withSpare(t)
	old.held = true
	s.take(other.name).append("x")
	s.run()
	s.lose(old.name)
	old.held = false
	read := old.forward(standby, "")
	s.run()
	s.tick(int(vouchTimeout/TickInterval) + 1)
	if read.left != nil || !errors.Is(read.shown, ErrUnfinished) {
		t.Errorf("the old writer said %v, and its standby %v", read.left, read.shown)
	}
}

// The writer never hears that the standby has shown the record. Its next lease must keep it all the same.
func TestANewLeaseCoversWhatWasDelegated(t *testing.T) {
	s, writer, other, standby := withSpare(t)
	other.noSync, standby.held = true, true
	write := writer.forward(standby, "x")
	s.run()
	writer.held, standby.held = true, false
	s.run()
	s.lose(writer.name)
	if write.shown != nil || writer.tenure.committed != 0 {
		t.Fatal(write.shown, writer.tenure.committed)
	}

	// It takes over from itself, while no standby's disk moves.
	first := writer.tenure.Head().Lease
	writer.held, standby.noSync = false, true
	writer.tenure.regrouping = true
	writer.consider(writer.tenure.tenant)
	s.run()
	if writer.tenure.Head().Lease == first || writer.tenure.settled() {
		t.Fatalf("lease %d serves, with the record on one of its disks", writer.tenure.Head().Lease)
	}
	standby.noSync = false
	standby.Sync()
	s.run()
	if !writer.tenure.settled() {
		t.Error("it doesn't serve once the record is on two")
	}
}

func TestAReadByAnotherWayHurriesTheDelegatesAcknowledgement(t *testing.T) {
	s, writer, _, standby := withSpare(t)
	writer.forward(standby, "x")
	writer.hurried = nil
	wait := writer.await(false)
	s.run()
	if *wait != nil || !slices.Equal(writer.hurried, []string{standby.name}) || len(standby.hurried) == 0 {
		t.Errorf("got %v, after hurrying %v", *wait, writer.hurried)
	}
}
