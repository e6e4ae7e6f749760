package protocol

import "testing"

func TestAStandbyThatAttachesLateIsNoRepair(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	s.beats = true
	s.watch = func() {
		for _, w := range s.workers {
			if status := w.Status(); status.Repairing+status.Unprotected > 0 {
				t.Fatalf("%s reports %+v", w.name, status)
			}
		}
	}
	s.workers["c"].held = true
	a := s.open("a")
	commit := a.append("one")
	s.tick(2)
	if *commit != nil || len(a.tenure.Head().Members) != 2 {
		t.Fatalf("want a commit with one standby, but got %v with %v", *commit, a.tenure.Head().Members)
	}
	s.workers["c"].held = false
	s.tick(int(reviewInterval / TickInterval))
	if len(a.tenure.Head().Members) != 3 {
		t.Errorf("the members are still %v", a.tenure.Head().Members)
	}
}

func TestARestartShowsBeforeAnyHeartbeat(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a, b := s.open("a"), s.workers["b"]
	if a.Status().Needs["b"] != b.Status().Start || b.Status().Needs["a"] != a.Status().Start {
		t.Fatalf("the writer reports %+v, and its standby %+v", a.Status(), b.Status())
	}
	b.synced = 0
	s.restart("b")
	if needed, ok := a.Status().Needs["b"]; !ok || needed == b.Status().Start {
		t.Errorf("the writer reports %+v, and its emptied standby %+v", a.Status(), b.Status())
	}
}
