package protocol

import (
	"fmt"
	"slices"
	"testing"
)

func TestAMovedTenantsStandbysBecomeTheNewWritersBuddies(t *testing.T) {
	var names []string
	for i := range 30 {
		names = append(names, fmt.Sprint("w", i))
	}
	s := newScript(t, names...)
	s.beats = true
	old := s.open(names[0]).tenure.Head().Members
	writer := s.take(names[slices.IndexFunc(names[1:], func(name string) bool {
		buddies := s.workers[name].fleet.buddies
		return name != old[1].Node && name != old[2].Node && !slices.Contains(buddies, old[1].Node) && !slices.Contains(buddies, old[2].Node)
	})+1])
	tenure, moved := writer.tenure, writer.tenure.Head()

	s.watch = func() {
		if writer.Status().Repairing > 0 {
			t.Fatal("a swap counts as a repair, so a large fleet would hardly ever be redundant")
		}
	}
	var sent []string
	for i := range int(4 * regroupAfter / TickInterval) {
		sent = append(sent, fmt.Sprint(i))
		answer := writer.append(sent[i])
		s.tick(1)
		if *answer != nil {
			t.Fatalf("commit %d: %v", i, *answer)
		}
		if writer.now < regroupAfter && tenure.Head().Lease != moved.Lease {
			t.Fatal("a standby was replaced after only", writer.now)
		}
	}

	s.watch = nil
	head := tenure.Head()
	if head.Lease != moved.Lease+2 || len(head.Members) != 3 {
		t.Fatalf("want one lease for each stranger, but %+v became %+v", moved, head)
	}
	for _, m := range head.Members[1:] {
		if !slices.Contains(writer.fleet.buddies, m.Node) {
			t.Errorf("%s is no buddy", m.Node)
		}
	}
	for _, m := range old {
		if head.Rank(m.Node) < 0 && len(s.workers[m.Node].replicas) > 0 {
			t.Errorf("%s still has a replica", m.Node)
		}
	}
	writer.held = true
	if got := s.take(head.Members[2].Node).records(); !slices.Equal(got, sent) {
		t.Errorf("the new standbys have %d of %d records", len(got), len(sent))
	}
}
